# After a declared loss, a paused former leader refuses valid positions

Status: open for a survivor that has restarted. The reported case is fixed.

- **Found by** an independent tester (a model) of the fixes to epochs. It is a regression of [the search of a survivor's whole log](bug-restarted-survivor-accepts-diverged-position.md); build 4e0750cc accepts the position.
- **Symptom:** A leader was paused with one queued write while its successor tiered 30 changes. The other two nodes were then declared lost. A reader at the end of history got status 409, although the changelog had every change that it saw. No data was lost.
- **Cause:** The resumed leader logs the queued write with the current time, so `DivergenceSearch` takes that uncommitted tail for served changes.
- **Fix:** A process that has seen history equal its log ignores the timestamps. Other disks can have written history since then only if a copy of the cluster ran on the same blob store at the same time.
- **What remains:** A restart erases that knowledge, and the stored commit index is outdated. A deposed leader's tail then counts as served if it is later than history's last change, or if the disk is unproven, as after a reboot. Both rules prevent [a wrong answer](bug-restarted-survivor-accepts-diverged-position.md), and this is an error.
- **Rejected, by reading:** Exempting a tail whose term also has a change of history. That would accept the served changes of any killed original whose live copy has tiered others. Holding writes after a pause would miss a pause during their evaluation. An exact answer needs a durable commit index before each read.
- **Tests:** In `LogBehindHistoryScenarioTest`, `lateUncommittedChangeOfARunningSurvivorRefusesNoPositionOfHistory` was seen to fail without the fix, and the reported case resumes on real processes. `lateUncommittedChangeOfAPausedSurvivorRefusesNoPositionOfHistory` is expected to fail.
