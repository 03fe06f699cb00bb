# A node compacted into a copy of the blob store

Status: fixed.

**Found** by an independent tester (a model) of recovery. The controller published a file that only one node's copy of the store had, and collection deleted its inputs from the real one.

**Cause.** Only tiered files were looked for in the controller's store, and a copy passed the identity check.

**Fix.** A task carries the store's [generation](outdated-store-takes-commits.md), and a node whose store lacks it refuses the task. Every commit, also a restore's,
goes through `LeaderContext.writeCommit`, which checks the existence and the length of each new file.

**Test.** `OutdatedBlobStoreScenarioTest.filesWrittenToReplicaOfStoreAreNotCommitted` fails without the fix. Its copy follows the real store, so the generation alone would not pass it.
In the reproduction, 0 of 4 tables lose history.

**Cost.** One HEAD request per task and per new file.
