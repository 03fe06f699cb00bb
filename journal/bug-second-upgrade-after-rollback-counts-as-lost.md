# A second upgrade after a rollback at another path counts as data loss

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to witnesses. It is a regression of [the detection of backups from before an upgrade](bug-backup-from-before-upgrade-serves.md).
- **Symptom:** A sole node of 4e0750cc was backed up, upgraded and written to. That release then ran on the backup at another path, and was upgraded in place. No bucket had a leader until `node confirm-disk --force`, which returned all rows.
- **Cause:** The earlier release does not update the owner file, so `Witness.claimOwner` deletes the new path's witness before the recovery checks whether it proves the WAL.
- **Failed attempt:** Asking the witness before `claimOwner` deletes it. An outdated original also has a valid witness after its copy was upgraded and took writes, and no longer counted as lost; the first two guard tests below failed.
- **Fix:** Each start since an upgrade lists the names of the node's witnesses, in one more file on tmpfs. A witness that is not listed was created later, so the earlier release has run on this WAL after every upgraded start. Such a WAL is unproven, but has not lost data. The directory of the first upgrade then counts as outdated for the groups in which it takes part.
- **Limit:** A rollback at a path that had a witness at the last upgraded start still needs `node confirm-disk --force`, like an original after a trial upgrade with writes.
- **Tests:** In `WitnessTest`, `secondUpgradeIsProvenAfterRollbackAtAnotherPath` was an expected failure. `originalWithItsWitnessHasLostDataAfterClientWriteOfUpgradedCopy`, `rollbackHasLostDataAfterLaterStartOfTheFirstUpgrade` and `firstUpgradeIsOutdatedAfterTheSecond` guard the detection. On real processes the reported case serves all 150 rows, and a backup from before the upgrade still serves none.
- **Cost:** From an upgrade until the next reboot, each start of a WAL lists the directory of the witnesses.
