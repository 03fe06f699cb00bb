# An idle Flink source closed all windows if a subtask had no bucket

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. A job with a `WATERMARK` clause and `table.exec.source.idle-timeout` read one bucket with two subtasks. After a pause in the writes, it emitted the open window with 5 of its 10 rows and dropped all later rows as late. Build 4e0750cc did the same.

**Cause.** A subtask without buckets finished, and Flink emitted the maximum watermark for it. Once the other subtasks were idle, that was the only active input of the window operator. A filter on the bucket key leaves such subtasks too.

**Fix.** In an unbounded source that generates event-time watermarks, such a subtask marks itself idle and keeps running. Other sources are unchanged.

**Test.** `SourceIT.idleSourceKeepsWindowsOpenIfSubtaskHasNoBucket` failed without the fix, with one bucket and with a key filter. It also takes checkpoints, and resumes a savepoint with another parallelism. The tester's case gave the right windows on real processes.

**Cost.** Such subtasks keep their threads and take part in checkpoints. The fix does not recover dropped rows, so an affected job must start again without state.

**Not covered.** If Flink generates the watermarks, as with a strategy in `fromSource` or `'scan.watermark-pushdown' = 'false'`, [another fix applies in part](flink-idle-assigner-closes-all-windows.md).
