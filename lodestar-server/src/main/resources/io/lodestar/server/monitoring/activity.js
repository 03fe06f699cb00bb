// Derives rates and percentiles from the difference between two status documents.

export const sum = (values) => values.reduce((total, value) => total + value, 0);
export const max = (values) => values.reduce((highest, value) => Math.max(highest, value), 0);
export const getBucketKey = (tableId, bucket) => `${tableId}/${bucket}`;

/** Returns the upper bound, in ms, of the histogram bucket with the 99th percentile; null if it is empty. */
export function computeP99(counts, boundsMicros) {
  let remaining = sum(counts) * 0.99;
  if (remaining === 0) return null;
  const index = counts.findIndex((count) => {
    remaining -= count;
    return remaining <= 0;
  });
  return boundsMicros[Math.min(index, boundsMicros.length - 1)] / 1000;
}

/** Returns the rates per node and per bucket, and the latency histograms, since `previous`. Unknown rates are absent. */
export function computeActivity(previous, current) {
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
    const earlierSamples = new Map(before.buckets.map((sample) => [getBucketKey(sample.tableId, sample.bucket), sample]));
    for (const sample of load.buckets) {
      const key = getBucketKey(sample.tableId, sample.bucket);
      const earlier = earlierSamples.get(key);
      if (sample.leader && earlier?.leader) {
        const changes = (sample.endOffset - earlier.endOffset) / seconds;
        const requests = (sample.requestCount - earlier.requestCount) / seconds;
        const lookups = (sample.lookupCount - earlier.lookupCount) / seconds;
        activity.buckets.set(key, { changes, lookups, requests });
      }
    }
  }
  return activity;
}

/** Returns each table with its `buckets`. A bucket's `sample` and `rates` are undefined if unknown. */
export function joinTables(status, activity) {
  const samples = new Map();
  for (const sample of status.loads.flatMap((load) => load.buckets)) {
    const key = getBucketKey(sample.tableId, sample.bucket);
    const known = samples.get(key);
    if (!known || sample.leader || (!known.leader && sample.endOffset > known.endOffset)) samples.set(key, sample);
  }
  return status.cluster.tables.map((table) => ({
    ...table,
    buckets: table.leaders.map((leader, bucket) => {
      const key = getBucketKey(table.id, bucket);
      return { name: `${table.name}/${bucket}`, leader, health: table.health[bucket], sample: samples.get(key), rates: activity.buckets.get(key) };
    }),
  }));
}

/** Returns the highest history lag of `buckets` in `seconds`, which is null unless all are exact, and as `text`. */
export function computeHistoryLag(buckets) {
  const seconds = max(buckets.map((bucket) => bucket.sample?.historyLagMillis ?? 0)) / 1000;
  if (buckets.every((bucket) => bucket.sample?.historyLagMillis >= 0 && !bucket.sample.historyLagLowerBound)) return { seconds, text: `${Math.round(seconds)} s` };
  return { seconds: null, text: seconds >= 1 ? `at least ${Math.floor(seconds)} s` : "unknown" };
}
