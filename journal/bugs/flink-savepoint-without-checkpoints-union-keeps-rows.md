# After a savepoint of a job without periodic checkpoints, a Flink union kept deleted rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. Two statements wrote one table in a job without `execution.checkpointing.interval`, which resumed savepoints that were taken under load. Of 500,000 rows that were deleted later, thousands stayed. Build 4e0750cc left none in one run.

**Cause.** Flink does not align the barriers of such a job, so its savepoint contains rows that the source replays. The [fix for at-least-once checkpoints](flink-at-least-once-union-keeps-deleted-rows.md) applied only if checkpoints were enabled.

**Fix.** It now also applies without periodic checkpoints: a branch's new row replaces its earlier ones.

**Test.** `RecoveryIT.unionDeletesReplayedRowWithoutPeriodicCheckpoints` failed without the fix. The tester's case left no row in two runs on real processes.

**Cost.** That of the earlier fix now applies to these jobs too: with `table.exec.sink.upsert-materialize` = `NONE`, a branch keeps only its newest row of a key.
