// Draws time series as SVG, for the console and report.html.
import { createElement } from "./dom.js";

const MARGIN = { left: 56, right: 26, top: 8, bottom: 18 };
const TIME_STEPS_SECONDS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200];
const MAX_TOOLTIP_COUNT = 150;
const MARKER_LABEL_WIDTH = 150;

/**
 * Returns a legend and an SVG element. Times are in seconds.
 *
 * chart: {title, width, height, startTime, endTime, logarithmic, limit, formatTime, formatValue, series, bands, markers}
 * series: [{name, className, points: [[time, value]]}]; a null value is a gap, and Infinity is a mark at the top
 * bands: [{name, className, startTime, endTime, description}]
 * markers: [{time, label}]
 */
export function createChart(chart) {
  const { width, height, startTime, endTime, bands = [], markers = [] } = chart;
  const series = chart.series.map((line) => ({ ...line, points: line.points.filter(([time]) => time >= startTime) }));
  const area = { left: MARGIN.left, right: width - MARGIN.right, top: MARGIN.top, bottom: height - MARGIN.bottom };
  const values = series.flatMap((line) => line.points.map(([, value]) => value)).filter(Number.isFinite);
  const scale = chart.logarithmic ? createLogarithmicScale(values, chart.limit) : createLinearScale(values);
  const getX = (time) => area.left + (area.right - area.left) * clampFraction((time - startTime) / (endTime - startTime));
  const getY = (value) => area.bottom - (area.bottom - area.top) * clampFraction(scale.getFraction(value));
  const visibleBands = bands.filter((band) => band.endTime >= startTime && band.startTime <= endTime);
  const keys = new Map([...series, ...visibleBands].map(({ name, className }) => [name, className]));
  return [
    createElement("div", { class: "legend" }, createElement("strong", {}, chart.title),
      [...keys].map(([name, className]) => createElement("span", { class: `key ${className}` }, name))),
    createElement("svg", { class: "chart", width, height, viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": chart.title },
      createElement("g", {}, createAxes(chart, area, scale, getX, getY)),
      createElement("g", {}, createTooltips(chart, series, area, getX)),
      createElement("g", {}, visibleBands.map((band) => createElement("rect", {
        class: `band ${band.className}`,
        x: getX(band.startTime),
        width: Math.max(2, getX(band.endTime) - getX(band.startTime)),
        y: area.top,
        height: area.bottom - area.top,
      }, createElement("title", {}, band.description)))),
      createElement("g", {}, createMarkers(markers.filter(({ time }) => time >= startTime), area, getX)),
      createElement("g", {}, series.map((line) => createLine(line, area, getX, getY)).reverse())),
  ];
}

function clampFraction(fraction) {
  return Math.min(1, Math.max(0, fraction));
}

function findMaximum(values, lowerBound) {
  return values.reduce((maximum, value) => Math.max(maximum, value), lowerBound);
}

function createLinearScale(values) {
  const maximum = findMaximum(values, 4);
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => size * 4 >= maximum);
  const stepCount = Math.ceil(maximum / step);
  return {
    ticks: Array.from({ length: stepCount + 1 }, (_, index) => index * step),
    getFraction: (value) => value / (step * stepCount),
  };
}

function createLogarithmicScale(values, limit = 1) {
  const exponents = values.filter((value) => value > 0).map(Math.log10);
  const minExponent = Math.floor(-findMaximum(exponents.map((exponent) => -exponent), 0));
  const maxExponent = Math.max(minExponent + 1, Math.ceil(findMaximum(exponents, Math.log10(limit))));
  return {
    ticks: Array.from({ length: maxExponent - minExponent + 1 }, (_, index) => 10 ** (minExponent + index)),
    getFraction: (value) => (Math.log10(value) - minExponent) / (maxExponent - minExponent),
  };
}

function createAxes(chart, area, scale, getX, getY) {
  const createRule = (value, className) =>
    createElement("line", { class: className, x1: area.left, x2: area.right, y1: getY(value), y2: getY(value) });
  const nodes = scale.ticks.map((value) => [
    createRule(value, "grid"),
    createElement("text", { x: area.left - 6, y: getY(value) + 4, "text-anchor": "end" }, chart.formatValue(value)),
  ]);
  if (chart.limit) {
    nodes.push(createRule(chart.limit, "marker"),
      createElement("text", { class: "marker-label", x: area.left + 4, y: getY(chart.limit) + 12 }, chart.formatValue(chart.limit)));
  }
  const minStep = (chart.endTime - chart.startTime) / Math.max(1, (area.right - area.left) / 75);
  const step = TIME_STEPS_SECONDS.find((size) => size >= minStep) ?? Math.ceil(minStep);
  for (let time = Math.ceil(chart.startTime / step) * step; time <= chart.endTime; time += step) {
    nodes.push(createElement("text", { x: getX(time), y: area.bottom + 14, "text-anchor": "middle" }, chart.formatTime(time)));
  }
  return nodes;
}

function createLine(line, area, getX, getY) {
  let path = "";
  let connected = false;
  for (const [time, value] of line.points) {
    if (value !== null) {
      // The empty segment draws a point that has no neighbor.
      path += `${connected ? "L" : "M"}${getX(time).toFixed(1)} ${getY(value).toFixed(1)}${connected ? "" : "h0"}`;
    }
    connected = value !== null;
  }
  return [
    line.points.filter(([, value]) => value === Infinity).map(([time]) =>
      createElement("text", { class: "infinite", x: getX(time), y: area.top + 4, "text-anchor": "middle" }, "∞")),
    createElement("path", { class: `line ${line.className}`, d: path }),
  ];
}

/** Labels rotate through three rows, and one that would overlap is left to the marker's tooltip. */
function createMarkers(markers, area, getX) {
  const rowEnds = [0, 0, 0];
  return [...markers].sort((first, second) => first.time - second.time).map(({ time, label }) => {
    const x = getX(time);
    const reversed = x + MARKER_LABEL_WIDTH > area.right;
    const labelStart = reversed ? x - MARKER_LABEL_WIDTH : x;
    const row = rowEnds.findIndex((end) => end <= labelStart);
    if (row >= 0) rowEnds[row] = labelStart + MARKER_LABEL_WIDTH;
    return createElement("g", {},
      createElement("title", {}, label),
      createElement("line", { class: "marker", x1: x, x2: x, y1: area.top, y2: area.bottom }),
      row >= 0 && createElement("text", {
        class: "marker-label", x: x + (reversed ? -4 : 4), y: area.top + 12 + 13 * row, "text-anchor": reversed ? "end" : "start",
      }, label));
  });
}

/** Each column shows the highest value of each series among the points that it covers. */
function createTooltips(chart, series, area, getX) {
  const times = series[0]?.points.map(([time]) => time) ?? [];
  const stride = Math.ceil(times.length / MAX_TOOLTIP_COUNT);
  const columns = [];
  for (let index = 0; index < times.length; index += stride) {
    const [start, end] = [times[index] - 0.5, (times[index + stride] ?? chart.endTime + 1) - 0.5];
    const lines = series.map(({ name, points }) => {
      const values = points.filter(([time, value]) => time >= start && time < end && value !== null).map(([, value]) => value);
      return `${name}: ${values.length ? chart.formatValue(findMaximum(values, 0)) : "–"}`;
    });
    columns.push(createElement("rect",
      { class: "column", x: getX(start), width: Math.max(0, getX(end) - getX(start)), y: area.top, height: area.bottom - area.top },
      createElement("title", {}, [chart.formatTime(times[index]), ...lines].join("\n"))));
  }
  return columns;
}
