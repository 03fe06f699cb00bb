# A restarted survivor accepts a position beyond its divergence from history

Status: ended. Outcome: refused.

- **Found by** an independent tester (a model) of the [fix for diverged positions](forced-epoch-accepts-diverged-position.md).
- **Symptom:** Older disks take writes during a blob outage. One node is killed and restarted, and the others are declared lost. A reader kept 60 discarded changes and skipped 60 of history, with no error.
- **Cause:** A killed replica has no recent commit index, and applies its log only after the declaration. `HistoryGuard` takes those changes for a deposed leader's tail, which no reader saw.
- **Fix:** A log that ends later in time than history's last change is searched to its end. That covers disks that were restored after the newer ones had run.
- **Second fix:** Disks can also return after their backups have tiered later changes. The entries that a process finds at its start therefore count as served if its disk is unproven, and otherwise those before the log's last term do. A returned disk is unproven until it has rejoined its group, which then starts a term.
- **What remained:** The backups ran on other machines, and the survivor returns alone without a reboot, so [its witness proves it](original-directory-on-former-machine.md). By reading, so does a survivor that is killed between rejoining and the new term's first entry. Its disk and history then look like those of a deposed leader. Searching every tail would cover this, but would refuse valid positions after an ordinary declared loss, which `uncommittedChangeOfASurvivorRefusesNoPositionOfHistory` forbids.
- **Final fix:** The position names the [term of its last change](../positions.md#terms), so nothing has to infer what a survivor had served. Both earlier fixes are deleted.
- **Tests:** In `LogBehindHistoryScenarioTest`, `onlyReturnedMachineRefusesPositionAfterChangeThatPrecedesHistory` failed before.
