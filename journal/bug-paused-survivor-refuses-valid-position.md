# After a declared loss, a paused former leader refuses valid positions

Status: open.

- **Found by** an independent tester (a model) of the fixes to epochs. It is a regression of [the search of a survivor's whole log](bug-restarted-survivor-accepts-diverged-position.md); build 4e0750cc accepts the position.
- **Symptom:** A leader was paused with one queued write while its successor tiered 30 changes. The other two nodes were then declared lost. A reader at the end of history got status 409, although the changelog had every change that it saw. No data was lost.
- **Cause:** The resumed leader logs the queued write with the current time, so `DivergenceSearch` takes that uncommitted tail for served changes.
- **Why the earlier fix stays:** It prevents a wrong answer, and this is an error.
- **Possible fix, not tried:** Apply the comparison of timestamps only to a tail that an earlier process logged. That would leave a survivor that restarts afterwards, as in the test.
- **Test:** `LogBehindHistoryScenarioTest.lateUncommittedChangeOfAPausedSurvivorRefusesNoPositionOfHistory` is expected to fail.
