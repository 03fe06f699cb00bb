# A new replica of a bucket that conflicts with history served stale rows

Status: fixed. What remains before a node has read history is part of [restored-disks-lose-writes](restored-disks-lose-writes.md).

- **Found by** an independent tester (a model) of the [comparison with history](log-behind-history-drifts.md).
- **Symptom:** Two nodes ran on older disks and the third on an empty one. When its replica became the leader, the conflict warning disappeared and lookups missed tiered rows. A write was acknowledged at an offset that history had used, and the forced epoch discarded it.
- **Cause:** A node asked for the end of history only for a log from an earlier process, or one with untiered changes. The new replica of an empty or idle bucket had neither.
- **Fix:** Every replica asks until it knows the end of history.
- **Later:** Writes [now wait](new-leader-writes-before-history-check.md) for a new replica's first answer.
- **Cost:** One request for the tiered offsets when a node opens new replicas of a table.
- **Test:** `LogBehindHistoryScenarioTest.newReplicaOfAConflictingBucketDoesNotServe`.
