# A sink's rollback reverted another writer's concurrent changes

Status: fixed.

**Found** by a developer (a model) who read `TableRollback`. Rows that a client inserted during a rollback were deleted. No release was affected.

**Cause.** The sink checked all buckets for other writers once, and then read each bucket up to its end at that later time.

**Fix.** The rollback ends at offsets that it reads before the check.

**Tests.** `SinkRecoveryIT.rollbackKeepsRowsThatAnotherWriterAddsMeanwhile` fails without the fix. There is no other reproduction.

**Cost.** One more query of the end offsets when a sink starts.
