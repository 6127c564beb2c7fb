/** Formats values and builds DOM elements. Strings always become text nodes. */

export function formatNumber(value, fractionDigits = 0) {
  if (value == null) return "–";
  return value.toLocaleString("en-US", { minimumFractionDigits: fractionDigits, maximumFractionDigits: fractionDigits });
}

export function formatCompact(value) {
  if (value == null) return "–";
  return value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
}

export function formatSeconds(seconds) {
  if (seconds < 1) return `${formatNumber(1000 * seconds)} ms`;
  return `${Number(seconds.toPrecision(3))} s`;
}

export function formatAge(seconds) {
  if (seconds == null) return "–";
  if (seconds < 5) return "now";
  const [unit, size] = Object.entries({ d: 86400, h: 3600, min: 60, s: 1 }).find(([, size]) => seconds >= 2 * size);
  return `${formatNumber(seconds / size)} ${unit} ago`;
}

export function formatPercent(percent) {
  return percent == null ? "–" : `${formatNumber(percent, 1)}%`;
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createPlaceholder(text) {
  return createElement("p", "placeholder", text);
}

/** `figures` maps each label to a string or an element. */
export function createFigureList(figures) {
  const items = Object.entries(figures).map(([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value)),
  );
  return createElement("dl", "", ...items);
}

/** `columns` maps each heading to a function that returns a row's cell. */
export function createTable(rows, columns) {
  const headings = Object.keys(columns);
  const createCell = (tag, content, index) => {
    const cell = createElement(tag, "", content);
    cell.dataset.heading = headings[index]; // A narrow window shows it in each cell.
    return cell;
  };
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell, index) => createCell(tag, cell, index)));
  const head = createElement("thead", "", createRow("th", headings));
  const body = createElement("tbody");
  for (const row of rows) body.append(createRow("td", Object.values(columns).map((getCell) => getCell(row))));
  return createElement("table", "", head, body);
}

export function createBar(fraction) {
  const fill = createElement("div");
  fill.style.width = `${100 * fraction}%`;
  return createElement("div", "bar", fill);
}

export function createBarList(values, formatValue) {
  const maximum = Math.max(...Object.values(values)) || 1;
  const cells = Object.entries(values).flatMap(([label, value]) => [
    createElement("span", "", label),
    createBar(value / maximum),
    createElement("span", "", formatValue(value)),
  ]);
  return createElement("div", "bars", ...cells);
}
