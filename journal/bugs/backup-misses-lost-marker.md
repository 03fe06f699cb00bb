# A backup had the previous commit after a marker was lost

Status: fixed.

- **Found by** the developer (a model) who [added the periodic check](lost-newest-marker-unnoticed.md).
- **Symptom:** A backup in the minute after the loss of a table's newest marker lacked that commit's changes, with no error.
- **Cause:** The runbook's backup read only the store, which cannot tell a lost marker from a commit in progress.
- **Fix:** `table list-restorable` writes a live table's lost marker again, as it did a dropped table's. It gives a table an `error` if its newest commit still has fewer changes than the controller knows.
  The runbook copies the markers before and after that command, so a marker is missed only if it is lost twice.
- **Tests:** `LostMarkerScenarioTest.listingWritesLostMarker` and `listingReportsLostMarkerThatCannotBeWritten` fail without the fix. Two cases of `BackupRunbookIT` cover the order of the commands, without a cluster.
- **Cost:** One more listing per live table in that command. A backup needs the command, about six requests per table, and a second listing of the markers. Existing backup scripts must add it.
