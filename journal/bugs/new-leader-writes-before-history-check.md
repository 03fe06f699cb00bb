# A new replica that was elected at once took writes in a conflicting bucket

Status: fixed.

- **Found by** a developer (a model), by reading the [fix for new replicas](new-replica-skips-history-check.md), and then reproduced in the simulator.
- **Symptom:** A bucket has stopped because its log conflicts with history. A replica on an empty disk copies the log and takes the leadership within a second. It acknowledged the waiting writes, which the forced epoch discards.
- **Cause:** Only the writes to a log from an earlier process waited for the first read of history.
- **Fix:** They also wait if a new replica succeeds another leader before it knows the end of history. It asks the controller at once, and reads the blob store at the next tiering tick. The first leader of a new table does not wait.
- **Limit:** As after a restart, lookups do not wait, and writes only until the read has failed or the replica is 5 s old. That is part of [restored-disks-lose-writes](restored-disks-lose-writes.md).
- **Test:** `LogBehindHistoryScenarioTest.newReplicaThatLeadsBeforeItsFirstComparisonTakesNoWrite` was seen to fail without the fix.
- **Cost:** After a handover to a replica in its first second, writes wait for one call to the controller, or without one for up to a tick and a read of the blob store.
