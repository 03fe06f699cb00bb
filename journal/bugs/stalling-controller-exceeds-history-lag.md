# After a restart, slow tasks and a stalling controller leader exceed history's lag

Status: open.

- **Found by** a tester (a model), which ran `historyAdvancesWithoutSpareCpu` with other seeds. It is the remainder of [an earlier bug](controller-elections-stall-history.md).
- **Trigger:** All nodes restart, each blocking task takes a second or more, and whichever node leads the controller pauses for 1.5 s in every 4 s.
- **Symptom:** A write stays untiered for over five minutes. Nothing is lost, and streams and scans have it.

| Duration of a task, in the simulator | Seeds above 300 s | Lags |
|---|---|---|
| 1 s, on `e90f3c47d` | 2 of 30 | Not measured |
| 1 s, on `ead33acaa`, which has the shard cycle | 3 of 30 | 88 to 376 s |
| The same, with `balance.slow-node-delay=1h` | 1 of 30 | 84 to 308 s |
| 1.4 s, on `ead33acaa` | 8 of 16 | From 128 s; three seeds had not tiered the write after 20 minutes |

- **Cause:** Not isolated. The controller had 27 leaders in one failing run, and each reads a table's history anew before it accepts files. Some of them hand over because their peers find them slow, but the third row shows that this is not the only reason.
- **Test:** `ExhaustedResourceScenarioTest.historyAdvancesAfterRestartWithSlowerTasks` is expected to fail. The older test passes with its one seed, and any change of the schedules makes it fail with a probability of about 8%.
