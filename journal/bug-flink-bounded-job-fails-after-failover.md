# A bounded job can fail permanently after a failover beside another writer

Status: open.

**Found** by an independent tester (a model) of the Flink connector's fixes. A bounded streaming `INSERT` with `NOW()` in a value column lost its TaskManager while a client wrote other keys. It failed with "cannot be reverted", partly applied. Build 4e0750cc was not affected.

**Cause.** The end of input releases all rows before a checkpoint. The restart tried to revert them, which is refused after another writer's change in the bucket.

**Fix.** The reported case is fixed, and so are regular joins and aggregates. If all sources are bounded and the keys are deterministic, a replay writes the same keys, so a restart from the job's beginning or own checkpoint reverts nothing. A value column of the last projection does not make the keys nondeterministic (`CalcDescriptions`).

The refusal remains for a lookup join, for a nondeterministic function in an earlier operator, for an explicit `sink.buffering`, and for a resumed job before its first checkpoint. The sink cannot tell there whether the replay has the same keys.

**Other attempts.** Skipping the rollback in every bounded job was rejected by reading: with a looked-up or random key, it would silently keep wrong rows.

**Tests.** `SinkRecoveryIT.boundedJobRecoversBesideAnotherWriter` fails without the fix. The reproduction passes.
`boundedLookupJoinRecoversBesideAnotherWriter` is the expected failure.

**Cost.** None measured. The fix parses the planner's description of a projection; one of an unknown form keeps the rollback.
