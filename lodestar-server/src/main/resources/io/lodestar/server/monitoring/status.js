// Polls /status, and derives rates and percentiles from the difference between two documents.
// Text from the server reaches the page only through textContent and attributes.

const POLL_INTERVAL_MS = 1000;
const PLOT_WINDOW_MS = 60_000;
const HEALTH_NAMES = { h: "healthy", m: "moving", r: "under-replicated", u: "unavailable" };

const formatNumber = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const getElement = (id) => document.getElementById(id);
const sum = (values) => values.reduce((total, value) => total + value, 0);
const max = (values) => values.reduce((highest, value) => Math.max(highest, value), 0);
const getBucketKey = (tableId, bucket) => `${tableId}/${bucket}`;

let token = "";
let previousStatus = null;
let points = [];

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Returns the upper bound, in ms, of the histogram bucket with the 99th percentile; null if it is empty. */
function computeP99(counts, boundsMicros) {
  let remaining = sum(counts) * 0.99;
  if (remaining === 0) return null;
  const index = counts.findIndex((count) => {
    remaining -= count;
    return remaining <= 0;
  });
  return boundsMicros[Math.min(index, boundsMicros.length - 1)] / 1000;
}

/** Returns the rates per node and per bucket, and the latency histograms, since `previous`. */
function computeActivity(previous, current) {
  const createHistogram = () => new Array(current.latencyBoundsMicros.length + 1).fill(0);
  const activity = { nodes: new Map(), buckets: new Map(), writes: createHistogram(), lookups: createHistogram() };
  const previousLoads = new Map(previous?.loads.map((load) => [load.nodeId, load]));
  for (const load of current.loads) {
    const before = previousLoads.get(load.nodeId);
    const seconds = before ? (load.timeMillis - before.timeMillis) / 1000 : 0;
    // The counters of a restarted node start again at zero.
    if (seconds <= 0 || load.writes.count < before.writes.count || load.lookups.count < before.lookups.count) continue;
    const rates = {};
    for (const kind of ["writes", "lookups"]) {
      rates[kind] = (load[kind].count - before[kind].count) / seconds;
      for (const [index, count] of load[kind].latencyCounts.entries()) {
        activity[kind][index] += count - before[kind].latencyCounts[index];
      }
    }
    activity.nodes.set(load.nodeId, rates);
    const offsets = new Map(before.leaders.map((leader) => [getBucketKey(leader.tableId, leader.bucket), leader.endOffset]));
    for (const leader of load.leaders) {
      const key = getBucketKey(leader.tableId, leader.bucket);
      activity.buckets.set(key, (leader.endOffset - (offsets.get(key) ?? leader.endOffset)) / seconds);
    }
  }
  return activity;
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
  series.forEach(([label, field], index) => {
    const coordinates = points.filter((point) => point[field] !== null).map((point) => `${toX(point.time)},${toY(point[field])}`);
    svg.append(createSvgElement("polyline", { class: `series-${index}`, points: coordinates.join(" ") }));
    values.append(createElement("span", `series-${index}`, `${label} ${latest[field] === null ? "–" : formatNumber(latest[field])}`));
  });
  const figure = getElement(id);
  figure.replaceChildren(figure.firstElementChild, values, svg);
}

function renderPlots(status, activity) {
  const rates = [...activity.nodes.values()];
  const time = performance.now();
  points = points.filter((point) => time - point.time <= PLOT_WINDOW_MS);
  points.push({
    time,
    writeRate: rates.length ? sum(rates.map((rate) => rate.writes)) : null,
    lookupRate: rates.length ? sum(rates.map((rate) => rate.lookups)) : null,
    writeP99: computeP99(activity.writes, status.latencyBoundsMicros),
    lookupP99: computeP99(activity.lookups, status.latencyBoundsMicros),
    lag: max(status.loads.flatMap((load) => load.leaders.map((leader) => leader.historyLagMillis))) / 1000,
  });
  renderPlot("rate", [["writes", "writeRate"], ["lookups", "lookupRate"]]);
  renderPlot("latency", [["writes", "writeP99"], ["lookups", "lookupP99"]]);
  renderPlot("lag", [["worst bucket", "lag"]]);
}

function renderNodes(cluster, activity) {
  const rows = cluster.nodes.map((member) => {
    const rates = activity.nodes.get(member.node.id);
    const cells = [
      member.node.id,
      member.node.address,
      member.node.rack || "–",
      member.live ? member.state.toLowerCase() : "down",
      member.node.id === cluster.controllerLeaderId ? "leader" : member.controller ? "follower" : "–",
      member.replicaCount,
      member.leaderCount,
      member.recoveringCount,
      rates ? formatNumber(rates.writes) : "–",
      rates ? formatNumber(rates.lookups) : "–",
      member.live ? `${(member.diskFreeBytes / 2 ** 30).toFixed(1)} GiB` : "–",
    ];
    return createElement("tr", member.live ? "" : "down", ...cells.map((text) => createElement("td", "", String(text))));
  });
  getElement("nodes").tBodies[0].replaceChildren(...rows);
}

function renderTable(table, activity) {
  const rates = table.leaders.map((_, bucket) => activity.buckets.get(getBucketKey(table.id, bucket)) ?? 0);
  const highestRate = max(rates) || 1;
  const map = createElement("div", "map");
  [...table.health].forEach((health, bucket) => {
    const square = createElement("i", `bucket ${health}`);
    square.title = `Bucket ${bucket}: ${HEALTH_NAMES[health]}, leader ${table.leaders[bucket] || "none"}, ${formatNumber(rates[bucket])} changes/s`;
    if (health === "h") square.style.opacity = 0.25 + (0.75 * rates[bucket]) / highestRate;
    map.append(square);
  });
  const details = `${table.leaders.length} buckets, ${table.replicaCount} replicas, ${formatNumber(sum(rates))} changes/s`;
  return createElement("article", "", createElement("h3", "", table.name), createElement("span", "details", details), map);
}

function renderSummary(text, className, warnings) {
  Object.assign(getElement("summary"), { textContent: text, className });
  getElement("warnings").replaceChildren(...warnings.map((warning) => createElement("li", "", warning)));
}

function renderStatus(status) {
  const cluster = status.cluster;
  const activity = computeActivity(previousStatus, status);
  const health = cluster.tables.map((table) => table.health).join("");
  const liveCount = cluster.nodes.filter((member) => member.live).length;
  const degraded = health.includes("r") || liveCount < cluster.nodes.length || cluster.warnings.length > 0;
  const [label, className] = health.includes("u") ? ["Partly unavailable", "u"] : degraded ? ["Degraded", "r"] : ["Healthy", "h"];
  renderSummary(`${label}: ${liveCount} of ${cluster.nodes.length} nodes up`, className, cluster.warnings);
  getElement("identity").textContent = `Node ${status.nodeId} of cluster ${cluster.clusterId}`;
  renderPlots(status, activity);
  renderNodes(cluster, activity);
  const tables = cluster.tables.map((table) => renderTable(table, activity));
  getElement("tables").replaceChildren(...(tables.length ? tables : ["No tables. Create one with 'lodestar table create'."]));
}

async function pollStatus() {
  try {
    const response = await fetch("status", {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(20_000),
    });
    const body = await response.json();
    getElement("login").hidden = response.status !== 401;
    if (!response.ok) {
      renderSummary(response.status === 401 ? "Not signed in" : "No status", "u", [body.error]);
    } else if (body.sequence !== previousStatus?.sequence) {
      renderStatus(body);
      previousStatus = body;
    }
  } catch (error) {
    renderSummary("This node does not answer; the figures below are outdated", "u", [String(error)]);
    previousStatus = null;
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  token = getElement("token").value.trim();
});
pollStatus();
