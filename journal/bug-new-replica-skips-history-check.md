# A new replica of a bucket that conflicts with history served stale rows

Status: open.

- **Found by** an independent tester (a model) of the [comparison with history](bug-log-behind-history-drifts.md).
- **Symptom:** Two nodes ran on older disks and the third on an empty one. When its replica became the leader, the conflict warning disappeared and lookups missed tiered rows. A write was acknowledged at an offset that history had used, and the forced epoch discarded it.
- **Cause:** A node asked for the end of history only for a log from an earlier process, or one with untiered changes. The new replica of an empty or idle bucket had neither.
- **Test:** `LogBehindHistoryScenarioTest.newReplicaOfAConflictingBucketDoesNotServe`.
