# A restarted survivor accepts a position beyond its divergence from history

Status: open for older disks whose log ends before history's last change was written. The reported case is fixed.

- **Found by** an independent tester (a model) of the [fix for diverged positions](bug-forced-epoch-accepts-diverged-position.md).
- **Symptom:** Older disks take writes during a blob outage. One node is killed and restarted, and the others are declared lost. A reader kept 60 discarded changes and skipped 60 of history, with no error.
- **Cause:** A killed replica has no recent commit index, and applies its log only after the declaration. `HistoryGuard` takes those changes for a deposed leader's tail, which no reader saw.
- **Fix:** A log that ends later in time than history's last change is searched to its end. That covers disks that were restored after the newer ones had run.
- **What remains:** Disks take untiered writes, a backup replaces them and tiers other changes, and the first disks return. After a kill and the declaration, the survivor's log looks like that of a deposed leader. Searching every tail would cover this, but would refuse valid positions after an ordinary declared loss, which `uncommittedChangeOfASurvivorRefusesNoPositionOfHistory` forbids.
- **Untried:** Saving the commit index when a conflict is found. It would miss a survivor that is killed earlier.
- **Tests:** In `LogBehindHistoryScenarioTest`, `restartedSurvivorStartsItsEpochAtTheDivergence` was seen to fail without the fix. `restartedSurvivorRefusesPositionAfterChangeThatPrecedesHistory` is expected to fail.
- **Cost:** If a deposed leader logged an entry after history's last change was written, and is the survivor, the readers beyond the start of its differing tail fail although their positions are valid.
