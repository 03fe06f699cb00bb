# A second upgrade after a rollback at another path counts as data loss

Status: refused, with the step that continues.

- **Found by** an independent tester (a model) of the fixes to witnesses. It is a regression of [the detection of backups from before an upgrade](backup-from-before-upgrade-serves.md).
- **Symptom:** A sole node of 4e0750cc was backed up, upgraded and written to. That release then ran on the backup at another path, and was upgraded in place. No bucket had a leader until `node confirm-disk --force`, which returned all rows.
- **Cause, by reading:** The earlier release does not update the owner file, so `Witness.claimOwner` deletes the new path's witness before the recovery checks whether it proves the WAL.
- **Why the earlier fix stays:** It prevents a silent loss of writes.
- **Failed attempt:** Asking the witness before `claimOwner` deletes it. An outdated original also has a valid witness after its copy was upgraded and took writes, and no longer counted as lost.
- **Reverted attempt:** Each upgraded start listed the node's witnesses, and one that was created later counted as a rollback. That fixed the reported case. But an independent tester (a model) let the earlier release only read a backup:
  the new release then served 100 of 200 acknowledged rows from it, and refused the complete original. The earlier release leaves a witness in both cases, so only the operator knows which was meant.

## Outcome

The upgraded disk supersedes its backup like any other copy, and the status advises `node confirm-disk --force` for a rollback; see [incarnations](../incarnations.md). `WitnessTest.backupFromBeforeTheUpgradeLosesItsGroups` tests it.
