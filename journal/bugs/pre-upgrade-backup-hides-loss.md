# A backup from before the upgrade was not known to be old at another path

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery, by reading; a developer (a model) reproduced it in a unit test.
- **Symptom:** A node that started on such a backup under a new `data-dir` was only unproven, as after a reboot. A majority of them would serve without acknowledged writes.
- **Cause:** The witness of [another path](backup-at-another-path-hides-loss.md) is found by the id of the WAL, and earlier releases wrote none.
- **Fix:** If its witness proves a WAL at its upgrade, the new id is recorded beside the witness. A WAL of that node without an id is compared with it.
- **Limits:** An upgrade after a reboot or a move records nothing. It cannot be told from a trial on a copy, which must leave the original usable. Such a backup then falls under [restored disks](restored-disks-lose-writes.md).
- **Test:** `WitnessTest.backupFromBeforeTheUpgradeHasLostDataAtAnotherPath` fails without the fix. `trialUpgradesOfCopiesLeaveTheOriginalUsable` covers unproven copies.
- **Cost:** One more file of 28 bytes on tmpfs per upgraded WAL.
