# Collection did not request the repair of a lost compacted file

Status: fixed.

**Found** by an independent tester (a model) of the blob store's fixes. Collection logged the missing file while the hot log had its changes, but nothing repaired it.

**Cause.** `CollectionTask` only logged the loss.

**Fix.** It reports the file for [repair](lost-tiered-file-is-not-repaired.md) from the WAL. A repair [from the kept inputs](kept-inputs-repair-no-compacted-file.md) followed.

**Test.** `DamagedChangelogScenarioTest.collectionCausesRepairOfCompactedFile` fails without the fix. The reproduction passes.

**Cost.** None without a lost file.
