# A backup that is restored at another path is not known to be old

Status: open.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** Two of three nodes start from backups under a new `data-dir`, and the third is behind. The bucket serves without acknowledged writes, as it does after a reboot.
- **Cause:** A start at another path deletes its own witness, and does not read that of the former path.
- **Fix:** Untried. Reading that witness would expose the backup, but would also make concurrent copies of one cluster on a machine, such as those of the stored-data fixtures, condemn each other.
- **Test:** `WitnessTest.backupAtAnotherPathHasLostData`, an expected failure.
- **Cost:** None.
