# An idle Flink watermark assigner closes all windows if a subtask has no bucket

Status: open.

**Found** by the developer (a model) of the [fix for the source's own watermarks](bug-flink-idle-source-closes-all-windows.md), by reading, and then reproduced in an integration test. A job with `'scan.watermark-pushdown' = 'false'` and `table.exec.source.idle-timeout` reads one bucket with two subtasks. With a timeout of 1 ms, it emitted neither of its two windows, with no error. With one subtask they are right. By reading, a strategy with idleness in `fromSource` has the same fault; that was not run.

**Cause.** A subtask without buckets finishes, and Flink emits the maximum watermark for it. Once the other subtasks are idle, that is the only active input of the window operator, which then drops all rows as late. The source keeps such a subtask running only if it generates the watermarks itself.

**Attempt.** `BucketSourceReader` kept each such subtask of an unbounded source running and idle. The test below then passed. But a DataStream job with `assignTimestampsAndWatermarks` and no idleness, on one bucket with two subtasks, emitted no window in 45 s. Without the change, it emitted one and ended within 10 s. That operator ignores an idle input, so the running subtask holds back the watermark. The change would stop correct jobs, and was discarded.

**Not tried.** The SQL source could keep the subtask running only if `table.exec.source.idle-timeout` is set. That would not cover `fromSource`, whose strategy the source cannot see.

**Tests.** `SourceIT.flinksWatermarkAssignerKeepsWindowsOpenIfSubtaskHasNoBucket` is the expected failure. `flinksWatermarkAssignerKeepsWindowsOpenIfEachSubtaskHasBucket` runs the same job with one subtask.
