# A drain of an idle Flink source drops the open windows

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. A job with a `WATERMARK` clause and `table.exec.source.idle-timeout` was stopped with a drain after a pause in the writes. It finished with no error, and never wrote its last window. Without the timeout it wrote it, and so did build 4e0750cc. The [fix for subtasks without buckets](flink-idle-source-closes-all-windows.md) extended this regression to jobs with more subtasks than buckets.

**Cause.** Flink discards an idle output's watermarks, including the drain's maximum watermark. `EventTimeWatermarks.endRound` and `BucketSourceReader.pollNext` mark the output idle, and nothing marked it active at a drain.

**Fix.** At a drain, the reader emits the maximum watermark itself, which makes the output active. Flink does not tell a reader of a drain, so `SourceTask` observes the source operator by reflection. A stop without a drain emits nothing.

**Test.** `SourceIT.drainOfIdleSourceClosesLastWindow` waits until the idle status has passed the window operator, and then drains. It failed without the fix, with one subtask and with two.

**Cost.** The connector reads three more private fields of Flink. As with Flink's own assigner, a subtask that is idle while another one drains [can have its rows dropped as late](flink-drain-with-idle-timeout-undercounts-window.md). The fix does not apply inside another source that wraps the reader's context.
