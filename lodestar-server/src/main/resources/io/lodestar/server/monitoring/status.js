// Polls /status and shows the health that the server has decided.

import { computeActivity, joinTables } from "./activity.js";
import { createElement, formatBytes, formatNumber, getElement, UNKNOWN, updateChildren } from "./dom.js";
import { renderPlots } from "./plots.js";
import { renderTables } from "./tables.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 20_000;
/** Once a request has taken this long, the last status no longer counts. */
const OUTDATED_AFTER_MS = 3000;
const HEALTH_LABELS = { HEALTHY: "Healthy", DEGRADED: "Degraded", UNAVAILABLE: "Unavailable" };
const TOKEN_KEY = "lodestar.token";

let previousStatus = null;
let lastStatusTime = null;

function renderNodes(cluster, activity) {
  const rows = cluster.nodes.map((member) => {
    const rates = activity.nodes.get(member.node.id);
    const cells = [
      member.node.id,
      member.node.address,
      member.node.rack || "–",
      member.live ? member.state.toLowerCase() + (member.slow ? ", slow" : "") : "down",
      member.node.id === cluster.controllerLeaderId ? "leader" : member.controller ? "replica" : "–",
      member.replicaCount,
      member.leaderCount,
      member.live ? member.recoveringCount : UNKNOWN,
      formatNumber(rates?.writes),
      formatNumber(rates?.lookups),
      member.live ? formatBytes(member.diskFreeBytes) : UNKNOWN,
      member.release?.name ?? UNKNOWN,
    ];
    return createElement("tr", member.live ? "" : "down", ...cells.map((text) => createElement("td", "", String(text))));
  });
  updateChildren(getElement("nodes").tBodies[0], rows);
  updateChildren(getElement("upgrade"), [cluster.upgrade.message]);
}

function renderSummary(text, className) {
  // Unlike the other text, the health changes even while it is selected.
  const summary = getElement("summary");
  if (summary.textContent !== text) Object.assign(summary, { textContent: text, className });
  document.title = `${text} – Lodestar`;
}

function renderProblems(cluster) {
  const problems = cluster.problems.map((problem) => {
    const tables = problem.tables.length ? ` Tables: ${problem.tables.join(", ")}.` : "";
    const item = createElement("li", cluster.health.toLowerCase(), problem.message, createElement("b", "", tables));
    item.dataset.key = problem.kind;
    return item;
  });
  updateChildren(getElement("problems"), problems);
  updateChildren(getElement("advice"), cluster.advice.map((advice) => createElement("li", "", advice)));
}

function renderStatus(status) {
  const cluster = status.cluster;
  const activity = computeActivity(previousStatus, status);
  const tables = joinTables(status, activity);
  const liveCount = cluster.nodes.filter((member) => member.live).length;
  renderSummary(`${HEALTH_LABELS[cluster.health]}: ${liveCount} of ${cluster.nodes.length} nodes up`, cluster.health.toLowerCase());
  renderProblems(cluster);
  updateChildren(getElement("identity"), [`Node ${status.nodeId} of cluster ${cluster.clusterId}`]);
  renderPlots(status, activity, tables);
  renderNodes(cluster, activity);
  renderTables(tables, status.readers);
  getElement("failure").hidden = true;
  Object.assign(getElement("content"), { hidden: false, className: "" });
  previousStatus = status;
  lastStatusTime = new Date();
}

function renderFailure(summary, cause) {
  renderSummary(summary, "unavailable");
  const age = lastStatusTime ? ` Everything below is outdated: it is from ${lastStatusTime.toLocaleTimeString()}.` : "";
  updateChildren(getElement("failure"), [cause + age]);
  getElement("failure").hidden = false;
  getElement("content").className = "outdated";
  previousStatus = null;
}

async function pollStatus() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const timer = setTimeout(renderFailure, OUTDATED_AFTER_MS, "Health unknown", "This node, or one that it asks, is not answering. Try another node's page.");
  try {
    const response = await fetch("status", {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body = await response.json();
    getElement("login").hidden = response.status !== 401;
    if (!response.ok) {
      renderFailure(response.status === 401 ? "Not signed in" : "Health unknown", `Status ${response.status}: ${body.error}.`);
    } else if (body.sequence !== previousStatus?.sequence) {
      renderStatus(body);
    }
  } catch (error) {
    renderFailure("Health unknown", `This node is not answering (${error.message}). Try another node's page.`);
  }
  clearTimeout(timer);
  getElement("logout").hidden = !token;
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  // Session storage survives a reload, and ends with the tab.
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
});
getElement("logout").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
pollStatus();
