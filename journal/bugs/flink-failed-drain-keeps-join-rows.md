# A failed drain left join rows in the sink

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. After `stop --drain` failed on a full disk, 1,000 rows that had left the result stayed.

**Cause.** The end of input releases rows before any checkpoint contains them.

**Fix.** Every start runs the [rollback](resumed-savepoint-keeps-join-rows.md), also without a checkpoint.

**Tests.** `SinkRecoveryIT.restartAfterFailedDrainRevertsTheDrainedRows` fails without the fix. The reproduction passes.

**Cost.** If another writer has changed the table since the drain, the job fails instead.
