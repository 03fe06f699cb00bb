# An idle Flink watermark assigner closes all windows if a subtask has no bucket

Status: reclassified. Outcome: the engine's own.

SQL jobs no longer have such an assigner, because `scan.watermark-pushdown` is gone. In the DataStream API, any source subtask that finishes beside idle ones closes all windows. `EngineBehaviorIT.endOfOneSubtaskClosesWindowsWithoutTheRowsOfIdleSubtask` shows it without a Lodestar table.

The rest of this file describes release 0.3.0.

**Found** by the developer (a model) of the [fix for the source's own watermarks](flink-idle-source-closes-all-windows.md), by reading, and then reproduced in an integration test. A job with `'scan.watermark-pushdown' = 'false'` and `table.exec.source.idle-timeout` reads one bucket with two subtasks. With a timeout of 1 ms, it emitted neither of its two windows, with no error. With one subtask they are right. A DataStream strategy with idleness had the same fault.

**Cause.** A subtask without buckets finishes, and Flink emits the maximum watermark for it. Once the other subtasks are idle, that is the only active input of the window operator, which then drops all rows as late.

**Attempt.** `BucketSourceReader` kept each such subtask of an unbounded source running and idle. The SQL job was then right. But a DataStream job with `assignTimestampsAndWatermarks` and no idleness, on one bucket with two subtasks, emitted no window in 45 s. Without the change, it emitted one and ended within 10 s. That operator ignores an idle input, so the running subtask holds back the watermark. The change would stop correct jobs, and was discarded.

**Partial fix.** The subtask keeps running if its own task generates watermarks, and always with an idle timeout (`SourceTask.hasIdleTimeout`). That covers the SQL assigner, `fromSource` and `assignTimestampsAndWatermarks`. Such subtasks keep their threads, and the connector reads three more private fields of Flink.

**What remains.** A reader cannot see an operator of another task, as with `pipeline.operator-chaining.enabled` = `false`. Nor does it recognize a custom generator's own idleness. The enumerator could search the job graph for assigners, which was not tried.

**Tests.** `SourceIT.unchainedWatermarkAssignerKeepsWindowsOpenIfSubtaskHasNoBucket` is the expected failure. `flinksWatermarkAssignerKeepsWindowsOpenIfSubtaskHasNoBucket` and the cases of `dataStreamStrategyKeepsWindowsOpenIfSubtaskHasNoBucket` with an idle timeout failed without the partial fix.
