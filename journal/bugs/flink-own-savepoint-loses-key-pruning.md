# A job refused its own savepoint after its key-filtered sources had finished

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector's fixes. A join with two bounded, filtered scans of one table got "Cannot map checkpoint/savepoint state". Build 4e0750cc was not affected.

**Cause.** A savepoint without key filters disabled key pruning, which merged the scans and changed the operator ids. A finished source has no state, so its filter was not seen.

**Fix.** `Savepoints.lacksKeyFilters` needs evidence: source state of a version before key pruning, or no finished operator.

**Other attempts.** The version alone was rejected by reading: a job that resumed from 0.2.0 writes the new version, so its next savepoint would be refused.

**Tests.** `RecoveryIT.resumesOwnSavepointAfterKeyFilteredSourcesHaveFinished` fails without the fix. The reproduction passes.

**Cost.** A job that was planned without pruning and has a finished source [needs an option](flink-unpruned-savepoint-with-finished-source.md).
