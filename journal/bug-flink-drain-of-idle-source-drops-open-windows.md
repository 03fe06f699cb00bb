# A drain of an idle Flink source drops the open windows

Status: open.

**Found** by an independent tester (a model) of the Flink fixes. A job with a `WATERMARK` clause and `table.exec.source.idle-timeout` was stopped with a drain after a pause in the writes. It finished with no error, and never wrote its last window. Without the timeout it wrote it, and so did build 4e0750cc. The [fix for subtasks without buckets](bug-flink-idle-source-closes-all-windows.md) extends this regression to jobs with more subtasks than buckets.

**Cause** (inferred). Flink discards an idle output's watermarks, including the drain's maximum watermark. `EventTimeWatermarks.endRound` and `BucketSourceReader.pollNext` mark the output idle, and nothing marks it active at a drain.

**Attempts.** None was run.

**Test.** `SourceIT.drainOfIdleSourceClosesLastWindow` is the expected failure. `flinksWatermarkAssignerKeepsWindowsOpenIfEachSubtaskHasBucket` drains the same query without the pushdown and the pause, and gets both windows.
