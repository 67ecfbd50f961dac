// Builds DOM nodes. Strings become text nodes and attribute values, and are never parsed as HTML.

const SVG_TAGS = new Set(["svg", "g", "line", "path", "rect", "text", "title"]);

/** An attribute or child that is null, undefined or false is omitted. */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...children.flat(Infinity).filter(isPresent));
  return element;
}

export function createBadge(severity, text, title) {
  return createElement("span", { class: `badge ${severity}`, title }, text);
}

/** Lines that are null or false are omitted. */
export function createCard(title, severity, headline, ...lines) {
  return createElement("section", { class: severity },
    createElement("h2", {}, title),
    createElement("p", { class: "headline" }, headline),
    lines.filter(isPresent).map((line) => createElement("p", {}, line)));
}

/** Each column is [heading, class name, function from a row to its content]. */
export function createTable(columns, rows) {
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {},
      columns.map(([heading, className]) => createElement("th", { class: className }, heading)))),
    createElement("tbody", {}, rows.map((row) => createElement("tr", {},
      columns.map(([, className, getContent]) => createElement("td", { class: className }, getContent(row)))))));
}

/** Changes only the nodes that differ, so that focus, scrolling, selections and clicks survive a refresh. */
export function updateChildren(parent, children) {
  const expectedNodes = children.flat(Infinity).filter(isPresent)
    .map((child) => (child instanceof Node ? child : document.createTextNode(child)));
  expectedNodes.forEach((expected, index) => {
    const actual = parent.childNodes[index];
    if (!actual) parent.append(expected);
    else if (actual.nodeName !== expected.nodeName) actual.replaceWith(expected);
    else if (!actual.isEqualNode(expected)) updateNode(actual, expected);
  });
  while (parent.childNodes.length > expectedNodes.length) parent.lastChild.remove();
}

function updateNode(actual, expected) {
  if (actual.nodeType === Node.TEXT_NODE) {
    actual.data = expected.data;
    return;
  }
  for (const name of actual.getAttributeNames()) {
    if (!expected.hasAttribute(name)) actual.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    if (actual.getAttribute(name) !== value) actual.setAttribute(name, value);
  }
  updateChildren(actual, [...expected.childNodes]);
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}
