# A resumed sink repeated its last interval

Status: fixed.

**Found** by an independent tester (a model) of the connectors. A job stopped with a savepoint, a service decremented its rows, and the resumed job overwrote 100 of 100 decrements.

**Cause.** `CheckpointBuffer` releases its rows after the snapshot, so the savepoint still holds them.

**Fix.** Once all subtasks have those rows acknowledged, the last replaces the job's generation in every bucket by one derived from the savepoint's id (`CompletedStop`). A job that finds it in all buckets skips the restored rows, unless a rollback has reverted them.
Only the first job that resumes the savepoint finds it. After a failure, a cancellation or a stop by an earlier release, nothing proves that the rows were written, so they are written again.

**Other attempts.** Rejected by reading: writing the rows before the snapshot needs a rollback if the savepoint fails, which is refused beside another writer. A condition on the row's version would skip a row that was never written.

**Tests.** `SinkRecoveryIT.resumedJobKeepsUpdatesThatFollowedItsStop`. `rollbackToStopWritesItsReleasedRowsAgain` guards against skipping too much. Its first form resumed the savepoint a second time, which skips nothing, so it passed without `invalidateEvidence`. It now rolls back after a failed drain of the first resumed job, and fails without that call.

**Cost.** One more request per bucket at a stop. The protocol is unchanged.
