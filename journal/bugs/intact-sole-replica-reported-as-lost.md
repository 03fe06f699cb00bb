# The status reports an intact sole replica as lost

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery and the status.
- **Symptom:** One of three nodes is down, and another reboots with a damaged controller WAL. The status says that the latter has lost the only replica of some buckets, and advises a restore and purge, which would lose unpublished writes. All rows are there once the stopped node starts.
- **Cause:** A regression of 806d55cb, the fix that added advice for a lost sole replica. `RecoveryAdvisor.addLeaderlessBucket` infers a bucket's loss from `recoveryBlocked` and `diskUnproven`, which describe the whole node. This bucket is only unproven, and waits for current metadata.
- **Fix:** A node reports `SOLE_REPLICA_LOST` only if `Replica.hasLostOnlyCopy()` holds for one of its buckets, and the advice requires that.
- **Test:** `HealthScenarioTest.intactSoleReplicaIsNotReportedAsLost` failed before the fix.
- **Cost:** One more value in a node's report.
