# A second upgrade after a rollback at another path counts as data loss

Status: open.

- **Found by** an independent tester (a model) of the fixes to witnesses. It is a regression of [the detection of backups from before an upgrade](bug-backup-from-before-upgrade-serves.md).
- **Symptom:** A sole node of 4e0750cc was backed up, upgraded and written to. That release then ran on the backup at another path, and was upgraded in place. No bucket had a leader until `node confirm-disk --force`, which returned all rows.
- **Cause, by reading:** The earlier release does not update the owner file, so `Witness.claimOwner` deletes the new path's witness before the recovery checks whether it proves the WAL.
- **Why the earlier fix stays:** It prevents a silent loss of writes. No fix of this bug was tried.
- **Test:** `WitnessTest.secondUpgradeIsProvenAfterRollbackAtAnotherPath` is expected to fail.
