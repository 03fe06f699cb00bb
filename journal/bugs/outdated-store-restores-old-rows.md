# A restore returned the rows of an outdated copy of the blob store

Status: fixed.

**Found** by an independent tester (a model) of recovery. With an older copy on one node, 11 of 14 restores of a dropped table succeeded without its last 2,000 writes.

**Cause.** Any node could pick the restore point, from the newest marker that it saw. The controller had no lower bound for it.

**Fix.** A node without the store's [generation](outdated-store-takes-commits.md) runs no task, and a restore's copies are [checked](outdated-store-takes-compactions.md).
For a store that lacks only markers, `RestorePointChecker` compares the point with a live table's published sequence, or a dropped table's final number of changes.
A final sequence would not do: the last commit of a dropped table may be a compaction that never got its marker. The number is unknown for tables that an earlier release dropped,
or that a forced recovery removed.

**Tests.** `OutdatedBlobStoreScenarioTest.restoreAvoidsNodesWithOutdatedCopy` and `restoreOfDroppedTableFailsWithoutItsNewestMarkers` fail without the fix. In the reproduction, 6 of 6 restores are complete.

**Cost.** One number per dropped table in the controller's state.
