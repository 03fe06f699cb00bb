# A purge during a backup destroyed that table's earlier backup

Status: fixed.

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Every step succeeded, but the table could not be restored, and `list-restorable` failed for all tables.

**Cause.** The procedure relies on a published head's objects staying for a plan lifetime. A purge deleted them at once, so the last step added markers without objects.

**Fix.** A purge deletes the markers at once, the newest last, and everything else a plan lifetime later, by the controller's replicated age. `list-restorable` shows an unreadable table with its error.

**Rejected and failed.** A check in the procedure would leave existing scripts unsafe. Falling back to an older marker would restore old rows from a damaged store without an error.
The first version still deleted `names/NAME/UUID` at once, and the test showed that a first backup then has the table only under its UUID.

**Tests.** `ExternalRestoreScenarioTest.backupHasTableThatIsPurgedWhileItRuns` and `unreadableTableIsListedWithItsError` failed before the fix. Two scenarios of `DropScenarioTest` required
the immediate deletion; they now set a short plan lifetime. The reproduction waits 60 s for the files to disappear, and so ends with a timeout of its harness. Changed to wait for the markers, it passes.

**Cost.** A purge frees the blob store one plan lifetime later.
