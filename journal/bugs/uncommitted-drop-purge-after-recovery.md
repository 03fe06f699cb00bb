# A `drop --purge` that the majority had discarded deleted a live table after `--lost`

Status: fixed.

Found by an independent tester (a model) of the fixes of restores and purges.

**Symptom.** The call reached only the leader's log and timed out. The others tiered more rows and were declared lost. The old leader then deleted the table.

**Cause.** A forced recovery adopts the survivor's uncommitted entries, and `drop --purge` is one metadata edit. A shorter retention was adopted in the same way.

**Fix.** Edits commit one at a time, so only the last can be uncommitted. Unless the survivor knows that it committed, the recovery reverts its drop or its shorter retention.
A reverted drop that has fenced a bucket starts again without its purge. Clearing only the purge would have let a table that was in use expire.

**Test.** `UndonePurgeScenarioTest.forcedRecoveryDiscardsUncommittedDropWithPurge` and `forcedRecoveryDiscardsUncommittedShorterRetention` failed before the fix. The reproduction passes.

**Cost.** Such an edit that committed just before the loss may have to be repeated. A survivor that does not know the previous options sets the retention to `forever`, and logs a warning (`DeletionRecoveryTest`).
