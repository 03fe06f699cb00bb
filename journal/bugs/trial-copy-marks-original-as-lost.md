# A trial of a copy made the original count as lost

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** A copy of a sole node's directory runs at another path. If the machine had rebooted before, or the original is moved afterwards, the original then stays without a leader, and `confirm-disk` refuses it.
- **Cause:** A regression of 27e9e01e, the fix for [backups at another path](backup-at-another-path-hides-loss.md). A copy shares the WAL's id, and advances the witness of that id merely by starting.
- **Fix:** The id file also names the path of the WAL's last start, and the witness is kept per id and path. A WAL is compared only with the runs at its last path and at its present one.
- **Repair:** A disk that is already marked cannot be told from a real backup, and neither can an original whose copy ran at its own path. `node confirm-disk --force` takes the operator's word for both. It still refuses a disk that lacks a log, or whose index is ahead of one.
- **Rejected:** Witnessing only clients' writes. A trial may write too, and the controller's log grows without any client.
- **Tests:** `WitnessTest.originalIsOnlyUnprovenAfterTrialOfItsCopy` fails without the fix; `backupOfMovedWalHasLostData` guards the detection. `TrialCopyScenarioTest` covers the repair.
- **Cost:** A backup from before a move is only unproven at a third path or at its former one, unless the WAL ran on at the former path since the backup and since the boot. It is then the same as [an original whose copy has run](original-directory-on-former-machine.md). A [later fix](backup-from-before-move-serves.md) detects both on one machine if a client's write is missing.
