# A sink with less buffering than its query needs keeps wrong rows

Status: fixed. Outcome: refused.

Updates that pass a shuffle need checkpoints, and the buffering that waits for them. See [plan admission](../flink-plan-admission.md), `UnsafeOptionsIT.joinThatBuffersOnlyRetractionsIsRefused` and `PlanAdmissionIT.onlySingleChainAndBoundedQueryNeedNoCheckpoints`.

The rest of this file describes release 0.3.0.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** With `sink.buffering` = `none`, a row that loses its match in a lookup join stays in the sink. With `retractions`, a row of a failed attempt stays if the replay looks up another value. A job without checkpoints shows the second case with `auto` too.
- **Cause:** `none` lets the planner drop the retraction. `retractions` writes results before a checkpoint contains them, and a replay does not retract them.
- **Partial fix:** In SQL, `none` acts as `retractions`, at the cost of a shuffle, unless the job resumes a savepoint without that buffer.
- **What remains:** Such a savepoint, and the failover. A [rollback](resumed-savepoint-keeps-join-rows.md) was rejected by reading. Without the checkpoint buffer, the subtasks' writes before and after a barrier interleave in a bucket, so no offset separates them. Without checkpoints, it would empty the table at each failure.
- **Test:** `UnsafeOptionsIT.sinkWithoutBufferingDeletesRowThatLosesItsMatch` fails without the fix. `sinkThatBuffersOnlyRetractionsKeepsNoRowOfFailedAttempt` is expected to fail.
