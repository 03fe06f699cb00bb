# Event-time windows dropped the rows of other buckets

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. Windows over 8 buckets counted 15,000 of 60,000 rows.

**Cause.** Flink generated watermarks after the source, which reads one bucket after another.

**Fix.** The source evaluates the `WATERMARK` clause. It notes a watermark, asks its buckets for their end offsets, and emits the watermark once it has read up to those (`CatchUpDetector`, `EventTimeWatermarks`).
An identity operator replaces Flink's assigner, so that most savepoints keep their operator ids.

**Other attempts.** Flink's watermarks per split were rejected by reading: an empty bucket would stop all windows, and a snapshot returns an updated row after newer ones, so it would still be late.

**Tests.** `SourceIT.eventTimeWindowsCountTheRowsOfAllBuckets` fails without the fix. The reproduction counts 60,000 in every window, in both modes.

**Cost.** Watermarks are a few hundred milliseconds later, and a subtask queries end offsets five times a second. The windows of a snapshot or an initial backlog stay in state until its end.
A savepoint of a table with computed columns, or of one that is [read twice](flink-shared-watermark-scan-refuses-savepoint.md), can need `'scan.watermark-pushdown' = 'false'`, which keeps the old behavior.
