// Formats numbers and times for the console and report.html.

/** The p99 that the product promises during a cutover. */
export const LATENCY_LIMIT_MILLIS = 50;

const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

export function formatCount(count) {
  return INTEGER_FORMAT.format(count);
}

export function formatCompactCount(count) {
  return COMPACT_FORMAT.format(count);
}

export function formatQuantity(count, noun, pluralNoun = `${noun}s`) {
  return `${formatCount(count)} ${count === 1 ? noun : pluralNoun}`;
}

export function formatMillis(millis) {
  if (millis === null || millis === undefined) return "–";
  if (millis === Infinity) return "never accepted";
  if (millis >= 1000) return `${Number((millis / 1000).toFixed(1))} s`;
  return `${millis >= 10 ? Math.round(millis) : Number(millis.toPrecision(2))} ms`;
}

export function formatAge(millis) {
  const seconds = Math.max(0, Math.round(millis / 1000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

/** Uses UTC, as the nodes' logs do. */
export function formatTime(epochMillis) {
  return new Date(epochMillis).toISOString().slice(11, 19);
}

/** epoch is 0 while it is unknown. */
export function formatEpoch(epoch) {
  return epoch === 0 ? "–" : `${Math.floor(epoch / 2 ** 32)}.${epoch % 2 ** 32}`;
}

/** Converts CATCH_UP or catch_up to "catch up". */
export function formatConstant(name) {
  return name.toLowerCase().replaceAll("_", " ");
}

/** Converts a node's message to a sentence: "no memory: requiredBytes=2048" becomes "No memory: required bytes 2,048." */
export function formatSentence(message) {
  const text = message
    .replace(/\bcause=/g, "cause: ")
    .replace(/`([^`]*)`/g, "“$1”")
    .replace(/\b(?:([a-z]+)P|p)artitionId=(\d+)/g, (match, role, partitionId) => `${role ? `${role} ` : ""}partition-${partitionId}`)
    .replace(/\b([a-z]+(?:[A-Z][a-z]*)*)=(\d+)/g, (match, name, value) =>
      `${name.replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`)} ${formatCount(BigInt(value))}`)
    .replace(/^[a-z](?=[a-z]*[ :,])/, (letter) => letter.toUpperCase());
  return text.endsWith(".") ? text : `${text}.`;
}
