# The markers of a table that an earlier release had dropped were not repaired

Status: fixed.

- **Found by** the developer (a model) who [added that repair](dropped-table-is-not-repaired.md).
- **Symptom:** Such a table lost its newest marker, and its restore had the previous commit, with no error. The same held for a drop that a forced recovery had skipped.
- **Cause:** The controller knew neither the table's final head nor its number of changes.
- **Fix:** The controller's leader takes both from the store (`FinalCommitFinder`) at its first tick, before a restore, and every 12 ticks until it succeeds. Since the marker may be lost already, it prefers a later head that has more changes and all its objects.
- **Not repairable:** A final head that was lost together with its marker before the upgrade leaves no record.
- **Test:** `DamagedDropScenarioTest.markersAreRepairedAlthoughForcedRecoveryHasSkippedTheDrop` fails without the fix. Real processes showed it with a drop by build 4e0750cc, and a loss before or after the upgrade.
- **Cost:** One listing of each such table's objects, and the command `finalCommit` in the controller's log.
