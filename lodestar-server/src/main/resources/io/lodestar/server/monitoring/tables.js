import { computeHistoryLag, max, sum } from "./activity.js";
import { createElement, formatBytes, formatNumber, formatUpperBound, getElement, UNKNOWN, updateChildren } from "./dom.js";

const HEALTH_NAMES = { h: "healthy", s: "starting", m: "moving", r: "under-replicated", w: "takes no writes", u: "unavailable" };
const HOTTEST_BUCKET_COUNT = 3;
const MAX_LOAD_LEVEL = 4;

/** The bucket whose details are shown, by table id. */
const selectedBuckets = new Map();
let current = { tables: [], readers: [] };

const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

function describeBucket({ name, health, leader, sample, rates }) {
  const parts = [HEALTH_NAMES[health], leader ? `leader node ${leader}` : "no leader"];
  parts.push(`${formatNumber(rates?.changes)} changes/s`, `${formatNumber(rates?.lookups)} lookups/s`);
  if (sample) parts.push(`end offset ${sample.leader ? "" : "at least "}${sample.endOffset}`, `history lag ${computeHistoryLag([{ sample }]).text}`);
  return `${name}: ${parts.join(", ")}`;
}

function describeHottestBuckets(buckets) {
  const hottest = buckets
    .filter((bucket) => bucket.rates?.requests > 0)
    .sort((first, second) => second.rates.requests - first.rates.requests)
    .slice(0, HOTTEST_BUCKET_COUNT)
    .map((bucket) => `${bucket.name} on node ${bucket.leader} (${formatNumber(bucket.rates.requests)}/s)`);
  return hottest.join(", ") || (buckets.every((bucket) => bucket.rates) ? "no requests" : UNKNOWN);
}

function describeReaders(table) {
  if (!current.readers) return UNKNOWN;
  const bound = table.buckets.every((bucket) => bucket.sample?.leader) ? "" : "at least ";
  const readers = current.readers.filter((lag) => lag.table === table.name);
  return readers.map((lag) => `${lag.reader} (${bound}${formatNumber(lag.changeCount)} changes behind)`).join(", ") || "none";
}

function createFields(className, fields) {
  const items = Object.entries(fields).map(([label, value]) => {
    const item = createElement("div", "", createElement("dt", "", label), createElement("dd", "", value));
    item.dataset.key = label;
    return item;
  });
  return createElement("dl", className, ...items);
}

function createTotals(buckets) {
  // A total that omits a bucket would look like a drop.
  const formatTotal = (getValue, format) => {
    const values = buckets.map(getValue);
    return values.every((value) => value >= 0) ? format(sum(values)) : UNKNOWN;
  };
  return createFields("totals", {
    "Changes/s": formatTotal((bucket) => bucket.rates?.changes, formatNumber),
    "Lookups/s": formatTotal((bucket) => bucket.rates?.lookups, formatNumber),
    "Rows, at most": formatTotal((bucket) => bucket.sample?.maxRowCount, formatUpperBound),
    "Index files": formatTotal((bucket) => bucket.sample?.indexBytes, formatBytes),
    "Hot log": formatTotal((bucket) => bucket.sample?.hotLogBytes, formatBytes),
    "History lag": computeHistoryLag(buckets).text,
  });
}

function createBucketMap(table) {
  const highestRate = max(table.buckets.map((bucket) => bucket.rates?.requests ?? 0)) || 1;
  const map = createElement("div", "map");
  Object.assign(map, { tabIndex: 0, role: "listbox", ariaOrientation: "horizontal", ariaLabel: `Buckets of ${table.name}` });
  for (const [index, bucket] of table.buckets.entries()) {
    const loadLevel = Math.round((MAX_LOAD_LEVEL * (bucket.rates?.requests ?? 0)) / highestRate);
    const option = createElement("span", "", createElement("i", `bucket ${bucket.health} load-${loadLevel}`));
    const isSelected = selectedBuckets.get(table.id) === index;
    const ariaLabel = `${bucket.name}: ${HEALTH_NAMES[bucket.health]}`;
    Object.assign(option, { id: `bucket-${table.id}-${index}`, role: "option", ariaSelected: isSelected, ariaLabel, title: ariaLabel });
    if (isSelected) map.setAttribute("aria-activedescendant", option.id);
    map.append(option);
  }
  return map;
}

function createTable(table) {
  const selected = table.buckets[selectedBuckets.get(table.id)];
  const article = createElement(
    "article",
    "",
    createElement("h3", "", table.name),
    createElement("span", "details", `${formatCount(table.buckets.length, "bucket")}, ${formatCount(table.replicaCount, "replica")}`),
    createTotals(table.buckets),
    createBucketMap(table),
    createElement("p", "bucket-details", selected ? describeBucket(selected) : ""),
    createFields("lists", { "Hottest buckets": describeHottestBuckets(table.buckets), "Named readers": describeReaders(table) }),
  );
  article.dataset.key = table.id;
  return article;
}

/** `readers` is null if they are unknown. */
export function renderTables(tables, readers) {
  current = { tables, readers };
  updateChildren(getElement("tables"), tables.length ? tables.map(createTable) : ["No tables. Create one with 'lodestar table create'."]);
}

function selectBucket(event) {
  const map = event.target.closest(".map");
  if (!map) return;
  const tableId = Number(map.parentElement.dataset.key);
  const previous = selectedBuckets.get(tableId) ?? 0;
  const last = map.children.length - 1;
  const indexesByKey = { ArrowLeft: previous - 1, ArrowRight: previous + 1, Home: 0, End: last };
  const clicked = [...map.children].indexOf(event.target.closest("[role=option]"));
  const index = { focusin: previous, keydown: indexesByKey[event.key], click: clicked }[event.type];
  if (index >= 0 && index <= last) {
    event.preventDefault();
    selectedBuckets.set(tableId, index);
    renderTables(current.tables, current.readers);
  }
}

for (const type of ["click", "focusin", "keydown"]) getElement("tables").addEventListener(type, selectBucket);
