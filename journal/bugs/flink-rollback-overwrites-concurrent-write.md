# A sink's rollback overwrote another writer's concurrent updates

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. 479 of 500 acknowledged updates during a rollback were lost. No release was affected.

**Cause.** The sink checked for other writers once, and then wrote the before-images without a condition.

**Fix.** Each write of the rollback requires the version of the sink's last change of that key, or no row after its delete. If one is unmet, the job fails.

**Tests.** `SinkRecoveryIT.rollbackKeepsRowsThatAnotherWriterUpdatesMeanwhile`.

**Cost.** The rollback reads the changes twice. After that failure the table is partly reverted.
