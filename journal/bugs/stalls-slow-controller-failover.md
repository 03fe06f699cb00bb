# After repeated stalls, the controller's failover takes up to 8 s

Status: fixed.

- **Found by** a developer (a model) who compared the manual with that of build 4e0750cc, which gives the controller the buckets' failover time of about 1 s. Its timeout was fixed.
- **Symptom:** The controller's leader is paused or lost after three or more recent stalls of 1 to 8 s. Calls that change tables and commits of history wait for up to 8 s. Writes, lookups and the buckets' failover do not.
- **Cause:** `LinkTimeout` doubles the timeout of the controller's links after each such stall, and undoes a step every two minutes.
- **No fix by the timeout:** After 1 s, a leader that will resume looks like one that will not. The commit of history would have to survive elections instead. A new leader now [skips the recovery](../many-tables.md), but still writes an unfinished commit again.
- **Not undone,** because history then lagged without bound.

## Outcome

`LinkTimeout` is deleted, and [commits survive elections](../commits-across-elections.md) instead. `ExhaustedResourceScenarioTest.controllerReplacesPausedLeaderAfterRepeatedStalls` and `historyAdvancesWithoutSpareCpu` test both sides.
