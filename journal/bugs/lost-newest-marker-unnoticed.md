# The loss of the newest marker went unnoticed

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** For an idle table, audits passed at an earlier offset, and a backup restored 100 of 200 rows with no error.
- **Cause:** Readers take the newest marker that exists. Only the next commit or election wrote the lost one again.
- **Fix:** The controller's leader reads an idle table's marker every 12 ticks, and repairs it. An audit fails, and asks for the repair, if the newest marker is below its replica's tiered offset.
- **Test:** `LostMarkerScenarioTest.lostMarkerIsWrittenAgainWithoutAnyRead` and `DamagedChangelogScenarioTest.auditReportsLostNewestMarker` fail without the fix.
- **Cost:** One read per idle table and minute. A backup in the minute before the repair had the earlier commit, until [a later fix](backup-misses-lost-marker.md).
