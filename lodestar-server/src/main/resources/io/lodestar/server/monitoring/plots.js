import { computeHistoryLag, computeP99, max, sum } from "./activity.js";
import { createElement, createSvgElement, formatNumber, getElement, updateChildren } from "./dom.js";

const PLOT_WINDOW_MS = 60_000;
const MAX_CONNECTED_INTERVAL_MS = 4000;

let points = [];

/** Returns a path that is interrupted wherever the value is unknown or no status arrived. */
function formatPath(field, toX, toY) {
  const commands = points.map((point, index) => {
    if (point[field] === null) return "";
    const previous = points[index - 1];
    const isConnected = previous && previous[field] !== null && point.time - previous.time <= MAX_CONNECTED_INTERVAL_MS;
    // A segment of length 0 draws an isolated value as a dot.
    return `${isConnected ? "L" : "M"}${toX(point.time)},${toY(point[field])}h0`;
  });
  return commands.join("");
}

function renderPlot(id, series) {
  const [left, right, top, bottom] = [40, 354, 10, 112];
  const highest = max(points.flatMap((point) => series.map(([, field]) => point[field] ?? 0))) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(highest));
  const ceiling = Math.ceil(highest / magnitude) * magnitude;
  const latest = points.at(-1);
  const toX = (time) => right - ((latest.time - time) / PLOT_WINDOW_MS) * (right - left);
  const toY = (value) => bottom - (value / ceiling) * (bottom - top);
  const svg = createSvgElement("svg", { viewBox: "0 0 360 130", "aria-hidden": true });
  for (const value of [0, ceiling / 2, ceiling]) {
    svg.append(
      createSvgElement("line", { x1: left, x2: right, y1: toY(value), y2: toY(value) }),
      createSvgElement("text", { x: left - 5, y: toY(value) + 3, "text-anchor": "end" }, formatNumber(value)),
    );
  }
  svg.append(
    createSvgElement("text", { x: left, y: 127 }, `${PLOT_WINDOW_MS / 1000} s ago`),
    createSvgElement("text", { x: right, y: 127, "text-anchor": "end" }, "now"),
  );
  const values = createElement("div", "values");
  series.forEach(([label, field, text], index) => {
    svg.append(createSvgElement("path", { class: `series-${index}`, d: formatPath(field, toX, toY) }));
    values.append(createElement("span", `series-${index}`, `${label} ${text ?? formatNumber(latest[field])}`));
  });
  const figure = getElement(id);
  updateChildren(figure, [figure.firstChild, values, svg]);
}

export function renderPlots(status, activity, tables) {
  const rates = status.cluster.nodes.filter((member) => member.live).map((member) => activity.nodes.get(member.node.id));
  const sumRates = (kind) => (rates.length && rates.every(Boolean) ? sum(rates.map((rate) => rate[kind])) : null);
  const lag = computeHistoryLag(tables.flatMap((table) => table.buckets));
  const time = performance.now();
  points = points.filter((point) => time - point.time <= PLOT_WINDOW_MS);
  points.push({
    time,
    writeRate: sumRates("writes"),
    lookupRate: sumRates("lookups"),
    writeP99: computeP99(activity.writes, status.latencyBoundsMicros),
    lookupP99: computeP99(activity.lookups, status.latencyBoundsMicros),
    lag: lag.seconds,
  });
  renderPlot("rate", [["writes", "writeRate"], ["lookups", "lookupRate"]]);
  renderPlot("latency", [["writes", "writeP99"], ["lookups", "lookupP99"]]);
  renderPlot("lag", [["worst bucket", "lag", lag.text]]);
}
