# After a restart, slow tasks and a stalling controller leader exceed history's lag

Status: fixed.

- **Found by** a tester (a model), which ran `historyAdvancesWithoutSpareCpu` with other seeds. It is the remainder of [an earlier bug](controller-elections-stall-history.md).
- **Trigger:** All nodes restart, each blocking task takes a second or more, and whichever node leads the controller pauses for 1.5 s in every 4 s.
- **Symptom:** A write stays untiered for over five minutes. Nothing is lost, and streams and scans have it.

| Duration of a task, in the simulator | Seeds above 300 s | Lags |
|---|---|---|
| 1 s, on `e90f3c47d` | 2 of 30 | Not measured |
| 1 s, on `ead33acaa`, which has the shard cycle | 3 of 30 | 88 to 376 s |
| The same, with `balance.slow-node-delay=1h` | 1 of 30 | 84 to 308 s |
| 1.4 s, on `ead33acaa` | 8 of 16 | From 128 s; three seeds had not tiered the write after 20 minutes |

- **Wrong guesses:** That each new leader's reading of the history was the cost, or the handovers of slow nodes.
- **Cause:** The elections themselves took 10 to 20 s and 13 to 25 terms each, so the controller had a leader for a fifth of the time. A vote takes two syncs in a row, the candidate's and the voter's, but a pre-vote takes none. The timeout began at 200 to 400 ms, and each expiry won a pre-vote and started a new term before the last one's votes had left the disks. The buckets' elections had the same fault.
- **Fix:** A replica neither times out nor answers pre-votes while its vote waits for a sync. An election then takes as long as its syncs, with no estimate of them. With tasks of 1.4 s, 24 seeds had lags of 52 to 148 s; before, 12 seeds had lags from 128 s, and 5 exceeded 300 s.
- **Tests:** `ExhaustedResourceScenarioTest.historyAdvancesAfterRestartWithSlowerTasks` was an expected failure, and passes with its 20 seeds. `RaftScenarioTest.electionTakesOneTermAlthoughEachSyncOutlastsEveryTimeout` isolates the cause.
- **Cost:** None was found. A replica that cannot store its vote could not have helped another candidate either.
