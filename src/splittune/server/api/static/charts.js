/** SVG line charts and histograms. Sizes are in CSS pixels. */

import { createPlaceholder, formatCompact, formatNumber } from "./elements.js";

const MARGIN = { left: 40, right: 12, top: 10, bottom: 20 };

/** Each series is `{className, points}`, with points as `[step_number, value]`. */
export function createLineChart(width, series) {
  // JSON encodes a non-finite value as null.
  const isFinitePoint = ([, value]) => value !== null;
  const allPoints = series.flatMap(({ points }) => points).filter(isFinitePoint);
  if (allPoints.length === 0) return createPlaceholder("No steps yet");
  const values = allPoints.map(([, value]) => value);
  const maxStep = Math.max(1, ...allPoints.map(([step]) => step));
  const yTicks = computeTicks(Math.min(...values), Math.max(...values));
  const { chart, getX, getY } = createAxes(width, 190, computeTicks(0, maxStep, 1), maxStep, yTicks, formatCompact);
  for (const { className, points } of series) {
    const finitePoints = points.filter(isFinitePoint);
    const coordinates = finitePoints.map(([step, value]) => `${getX(step)},${getY(value)}`).join(" ");
    chart.append(createShape("polyline", { class: className, points: coordinates }));
    for (const [step, value] of finitePoints) {
      const marker = { class: className, cx: getX(step), cy: getY(value), r: 3, opacity: points.length > 30 ? 0 : 1 };
      const tooltip = createShape("title", {}, `${formatNumber(value, 3)} at step ${formatNumber(step)}`);
      chart.append(createShape("circle", marker, tooltip));
    }
  }
  return chart;
}

/** Plots a `Distribution` of positive values on a logarithmic axis, on which its buckets have equal widths. */
export function createLogHistogram(width, { buckets }, formatValue) {
  if (buckets.length === 0) return createPlaceholder("No recent steps");
  const binsPerOctave = 8;
  const getExponent = (value) => Math.log2(Math.max(value, 1e-3)) - 1e-9;
  const minExponent = Math.floor(getExponent(buckets[0][0]));
  const xTicks = computeTicks(0, Math.ceil(getExponent(buckets.at(-1)[0])) - minExponent, 1);
  const counts = countBins(buckets, (value) => Math.floor((getExponent(value) - minExponent) * binsPerOctave));
  const formatTick = (tick) => formatValue(2 ** (minExponent + tick));
  return createHistogram(width, counts, 1 / binsPerOctave, xTicks, xTicks.at(-1), formatTick).chart;
}

/** Plots a `Distribution` of integers in the bins 0, 1, 2-3, 4-7 and so on, with a line after `bound`. */
export function createBoundedHistogram(width, { buckets, max }, bound) {
  if (buckets.length === 0) return createPlaceholder("No recent steps");
  const getPosition = (value) => (value === 0 ? 0 : 1 + Math.log2(value));
  const maxX = getPosition(Math.max(bound, max) + 1);
  const counts = countBins(buckets, (value) => Math.floor(getPosition(value)));
  const formatTick = (tick) => formatCompact(Math.floor(2 ** (tick - 1)));
  const { chart, getX, getY } = createHistogram(width, counts, 1, computeTicks(0, maxX, 1, 10), maxX, formatTick);
  const x = getX(getPosition(bound + 1));
  chart.append(
    createShape("line", { class: "bound", x1: x, x2: x, y1: MARGIN.top, y2: getY(0) }),
    createShape("text", { class: "bound", x: x - 6, y: MARGIN.top + 14, "text-anchor": "end" }, `bound ${bound}`),
  );
  return chart;
}

function countBins(buckets, getBinIndex) {
  const counts = new Map();
  for (const [value, count] of buckets) {
    const index = getBinIndex(value);
    counts.set(index, (counts.get(index) ?? 0) + count);
  }
  return counts;
}

function createHistogram(width, counts, binWidth, xTicks, maxX, formatTick) {
  const axes = createAxes(width, 130, xTicks, maxX, computeTicks(0, Math.max(...counts.values()), 1), formatTick);
  const { chart, getX, getY } = axes;
  for (const [index, count] of counts) {
    const [left, right] = [getX(index * binWidth), getX(Math.min((index + 1) * binWidth, maxX))];
    const size = { width: 0.9 * (right - left), height: Math.max(1, getY(0) - getY(count)) };
    const position = { x: left, y: getY(0) - size.height };
    const tooltip = createShape("title", {}, `${formatNumber(count)} steps`);
    chart.append(createShape("rect", { class: "primary", ...position, ...size }, tooltip));
  }
  return axes;
}

function createAxes(width, height, xTicks, maxX, yTicks, formatTick) {
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const getX = (value) => MARGIN.left + (value / maxX) * (right - MARGIN.left);
  const getY = (value) => bottom - ((value - yTicks[0]) / (yTicks.at(-1) - yTicks[0])) * (bottom - MARGIN.top);
  const chart = createShape("svg", { viewBox: `0 0 ${width} ${height}`, height });
  for (const tick of yTicks) {
    const y = getY(tick);
    chart.append(
      createShape("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, formatCompact(tick)),
    );
  }
  for (const tick of xTicks.filter((value) => value <= maxX)) {
    chart.append(createShape("text", { x: getX(tick), y: height - 3, "text-anchor": "middle" }, formatTick(tick)));
  }
  return { chart, getX, getY };
}

/** Returns at least two ticks that cover the range, at an interval of 1, 2 or 5 times a power of ten. */
function computeTicks(minimum, maximum, minInterval = 0, intervalCount = 5) {
  const targetInterval = Math.max((maximum - minimum) / intervalCount, minInterval) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(targetInterval));
  const interval = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= targetInterval) ?? 10);
  const firstIndex = Math.floor(minimum / interval);
  const length = Math.max(2, Math.ceil(maximum / interval) - firstIndex + 1);
  return Array.from({ length }, (_, index) => (firstIndex + index) * interval);
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}
