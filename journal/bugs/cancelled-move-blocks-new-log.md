# A host of a cancelled move kept a survivor from starting a new log

Status: fixed.

- **Found by** a developer (a model) who worked on [empty disks](../empty-disks.md), and reproduced in the Raft model.
- **Symptom:** After a declared loss, a bucket whose survivor had no log stayed without a leader until that node restarted.
- **Cause:** The survivor defers to any lower id that has asked it, since that node may start the log. It never forgot one.
- **Fix:** It asks those nodes in turn, and forgets one that answers from the tombstone of a replica without a log. One that does not answer may have started a log, so it is still awaited.
- **Test:** `RecoveryScenarioTest.requesterThatDeletedItsReplicaDoesNotBlockTheReplacementOfLog` failed before the fix.
- **Cost:** None.
