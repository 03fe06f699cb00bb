# The tombstone of an undone purge made a live table unrestorable

Status: fixed.

Found by an independent tester (a model) of the fixes of restores and purges.

**Symptom.** `--lost` undid a purge that its survivor had missed. The table served and tiered writes, but `list-restorable` omitted it, and its restore failed.

**Cause.** Only the end of a purge deleted `clusters/purges/UUID`.

**Fix.** After a forced recovery, a table's publisher deletes the tombstone before it commits. It confirms its leadership after it has seen the tombstone, so a deposed leader keeps that of a later purge.

**Test.** `UndonePurgeScenarioTest.tableIsRestorableAfterForcedRecoveryUndoesItsPurge` failed before the fix. The reproduction passes.

**Cost.** One more blob request per table and election, in a cluster that has had a forced recovery.
