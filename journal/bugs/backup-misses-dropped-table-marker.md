# Backups of a dropped table were truncated by a lost marker, and kept a damaged one

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history.
- **Symptom:** After a dropped table had lost its newest marker, a backup restored 100 of 200 rows with no error. A backup that had copied a damaged marker stayed unusable after its repair.
- **Cause:** Only a restore or `list-restorable` [repaired the marker](dropped-table-is-not-repaired.md), and under the same name, which a backup never replaces.
- **Fix:** The controller's leader checks these markers every 12 ticks too. A damaged one gets a successor, whose head is a copy of the final head under a derived name.
  A second marker for the same head would be simpler, but a table that returns after a forced recovery needs the sequences of both to agree.
- **Tests:** `DamagedDropScenarioTest.lostMarkerIsWrittenAgainWithoutAnyRead` and `eachDamagedMarkerGetsSuccessor` fail without the fix. The reproduction passes.
- **Cost:** Two requests per dropped table and minute. A backup in the minute before the repair had the earlier commit, until [a later fix](backup-misses-lost-marker.md).
