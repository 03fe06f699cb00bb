# A backup from before an unproven upgrade served without acknowledged writes

Status: fixed.

- **Found by** an independent tester (a model) of the [witness of clients' writes](backup-from-before-move-serves.md).
- **Symptom:** A sole node of build 4e0750cc was backed up, upgraded after a move or a reboot, and took 100 writes. The backup then served at another path without them.
- **Cause:** That witness is named by the WAL's id, which an earlier release's WAL lacks. Only a proven upgrade recorded a successor.
- **Fix:** Every upgraded WAL is marked, and its client's writes set one more witness. A WAL without an id has then lost data, unless its path's witness proves it, as after a rollback.
- **Rejected:** Recording the successor of an unproven upgrade too, since a trial upgrade without writes would mark the original as lost.
- **Limit:** A reboot [erases both files](restored-disks-lose-writes.md).
- **Tests:** The three cases of `WitnessTest.backupFromBeforeUnprovenUpgradeHasLostData` were seen to fail without the fix. `secondUpgradeIsProvenAfterClientWriteAndRollback` guards the rollback.
- **Cost:** After a trial upgrade of a copy has taken a write, the upgrade of the original on that machine needs `node confirm-disk --force` until the next reboot. The tests of the stored fixtures therefore run one node at a time.
