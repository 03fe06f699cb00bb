# A backup that is restored at another path is not known to be old

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** Two of three nodes start from backups under a new `data-dir`, and the third is behind. The bucket serves without acknowledged writes, as it does after a reboot.
- **Cause:** A start at another path deletes its own witness, and does not read that of the former path.
- **Fix:** A second copy of the witness is named by the WAL's id instead of its path. Copies of a directory of an earlier release, such as the stored-data fixtures, each get their own id, and so do not condemn each other. A WAL that has lost data gets a new id, so the original is still usable after a start on its backup.
- **Limits:** A backup from before the upgrade [has no id](pre-upgrade-backup-hides-loss.md), and an original whose copy has run since is [only unproven](original-directory-on-former-machine.md).
- **Test:** `WitnessTest.backupAtAnotherPathHasLostData` failed before the fix. `originalIsOnlyUnprovenAfterStartOnItsBackup` covers the way back.
- **Cost:** One more write of 28 bytes to tmpfs per flush. An outdated copy of a whole cluster no longer serves at another path on the same machine before a reboot, just as at its own path.
