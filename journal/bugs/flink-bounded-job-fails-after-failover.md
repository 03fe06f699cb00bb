# A bounded job could fail permanently after a failover beside another writer

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector's fixes. A bounded streaming `INSERT` with `NOW()` in a value column lost its TaskManager while a client wrote other keys. It failed with "cannot be reverted", partly applied. Build 4e0750cc was not affected.

**Cause.** The end of input releases all rows before a checkpoint. The restart tried to revert them, which is refused after another writer's change in the bucket.

**Fix.** If all sources are bounded and the keys are deterministic, a replay overwrites the rows, so a restart reverts nothing. That includes a resumed job after its first start.
`ReplayDifferences` traces looked-up and nondeterministic columns through projections, joins and aggregates. A row whose match is deleted before the replay stays, as the result of a lookup during the job.

The refusal is kept where the replay may have other keys, because the alternative is a silently wrong table: a key, grouping, join or filter that depends on such a column, an unknown operator after one,
and an explicit `checkpoints` buffering, which declares a nondeterministic function. It is also kept after a JobManager failover before a resumed job's first checkpoint.

**Other attempts.** Skipping the rollback in every bounded job was rejected by reading: with a looked-up or random key, it would silently keep wrong rows.

**Tests.** `SinkRecoveryIT.boundedJobRecoversBesideAnotherWriter` fails without the fix. The reproduction passes.
`boundedLookupJoinRecoversBesideAnotherWriter` fails without it too.

**Cost.** None measured. The fix parses the planner's description of an operator; one of an unknown form keeps the rollback.
