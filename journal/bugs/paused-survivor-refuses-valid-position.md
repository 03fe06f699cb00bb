# After a declared loss, a paused former leader refuses valid positions

Status: ended. Outcome: right.

- **Found by** an independent tester (a model) of the fixes to epochs. It is a regression of [the search of a survivor's whole log](restarted-survivor-accepts-diverged-position.md); build 4e0750cc accepts the position.
- **Symptom:** A leader was paused with one queued write while its successor tiered 30 changes. The other two nodes were then declared lost. A reader at the end of history got status 409, although the changelog had every change that it saw. No data was lost.
- **Cause:** The resumed leader logs the queued write with the current time, so `DivergenceSearch` takes that uncommitted tail for served changes.
- **Reverted attempt:** A process that had seen history equal its log ignored the timestamps, which fixed the reported case. An independent tester (a model) restored the disks and the blob directory from backups, and brought the newest blob directory back while the survivor ran. A reader then kept 60 discarded changes and skipped 60, with no error.
- **Why it stayed:** A deposed leader's tail counts as served if it is later than history's last change, or if the disk is unproven, as after a reboot. Both rules prevent [a wrong answer](restarted-survivor-accepts-diverged-position.md), and this is an error.
- **Rejected, by reading:** Exempting a tail whose term also has a change of history. That would accept the served changes of any killed original whose live copy has tiered others. Holding writes after a pause would miss a pause during their evaluation. An exact answer needs a durable commit index before each read.
- **Fix:** An epoch no longer starts below the end of history. A position is compared by the [term of its last change](../positions.md#terms), and none names an uncommitted tail.
- **Tests:** In `LogBehindHistoryScenarioTest`, `lateUncommittedChangeOfARunningSurvivorRefusesNoPositionOfHistory` and `lateUncommittedChangeOfAPausedSurvivorRefusesNoPositionOfHistory` failed before.
