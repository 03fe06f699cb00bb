# `restore --tiered-only` omitted a tiered commit whose marker was lost

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history. The regression was never released.
- **Symptom:** An idle table had lost its newest marker. A restore in the minute before the repair gave 100 of 200 rows, with no error.
- **Cause:** The search had begun to list the markers instead of using a cached one. The controller accepted the commit before the published one, which may not have its marker yet, even if it had written that marker long ago.
- **Fix:** Before the search, the controller's leader writes the source's last marker if it is missing. It refuses an earlier commit that lacks any of that marker's changes.
  A damaged marker is left to the repair that also [commits a successor](backup-keeps-damaged-marker.md); the restore fails on it meanwhile.
- **Tests:** `LostMarkerScenarioTest.tieredOnlyRestoreHasCommitOfLostMarker` and `tieredOnlyRestoreFailsIfLostMarkerCannotBeWritten` fail without the fix. The reproduction passes.
- **Cost:** One listing per restore. A new leader that has not loaded the table cannot know whether the published commit ever had a marker, so it refuses if it cannot write one.
