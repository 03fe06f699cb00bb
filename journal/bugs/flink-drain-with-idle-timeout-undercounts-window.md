# A drain with an idle timeout writes too low a count for the last window

Status: reclassified. Outcome: the engine's own.

A drain closes the windows without waiting for an idle subtask of any source. `EngineBehaviorIT.endOfOneSubtaskClosesWindowsWithoutTheRowsOfIdleSubtask` shows it without a Lodestar table.

The rest of this file describes release 0.3.0.

- **Found by** an independent tester (a model) of the [fix for drains of idle sources](flink-drain-of-idle-source-drops-open-windows.md).
- **Symptom:** A tumbling window job with four idle subtasks and no recent checkpoint was drained, and wrote 93 to 130 instead of 200. Build 4e0750cc wrote 51.
  With one bucket under writes it wrote 101 instead of about 280, in 2 of 6 runs. The job was right without the idle timeout, and in the idle case also with checkpoints every second or a one-phase aggregate.
- **Cause:** Flink ignores an input that is idle, or active but behind the combined watermark. So the first subtask's maximum watermark closes the windows, and the others' local aggregates arrive late.
- **Why that fix stays:** Without it the job never wrote its last window, whatever its checkpoints. The second case was right without it in 6 of 6 runs, so the fix made that case worse; build 4e0750cc also lost rows under writes.
- **What a fix needs, not tried:** No subtask may emit the maximum watermark until every other has become active and caught up. Flink gives a draining source no way to wait for the others.
- **Test:** `SourceIT.drainWaitsForSubtaskThatWasIdle` holds one subtask's last row, and is expected to fail.
