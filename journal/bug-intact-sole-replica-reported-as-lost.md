# The status reports an intact sole replica as lost

Status: open.

- **Found by** an independent tester (a model) of the fixes to recovery and the status.
- **Symptom:** One of three nodes is down, and another reboots with a damaged controller WAL. The status says that the latter has lost the only replica of some buckets, and advises a restore and purge, which would lose unpublished writes. All rows are there once the stopped node starts.
- **Cause:** A regression of 806d55cb, the fix that added advice for a lost sole replica. `RecoveryAdvisor.addLeaderlessBucket` infers a bucket's loss from `recoveryBlocked` and `diskUnproven`, which describe the whole node. This bucket is only unproven, and waits for current metadata.
- **Fix:** Untried. Report the groups for which `Replica.hasLostOnlyCopy()` holds, and advise only for those.
- **Test:** `HealthScenarioTest.intactSoleReplicaIsNotReportedAsLost`, an expected failure.
- **Workaround:** Start all nodes before following that advice.
