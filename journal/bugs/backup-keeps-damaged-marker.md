# A backup kept a damaged marker that an election had rewritten

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** Later backups of an idle table could not be restored: its newest marker was empty.
- **Cause:** A new leader uploads the marker again under its name, and a backup [replaces no object](backup-keeps-repaired-metadata-damaged.md).
- **Fix:** A leader that has found the marker damaged also commits a successor.
- **Test:** `LostMarkerScenarioTest.damagedMarkerGetsSuccessorAfterRestart` fails without the fix.
- **Cost:** One commit. If that leader fails between the upload and the commit, the backup stays unusable until the next commit; its restore says so.
