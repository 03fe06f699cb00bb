# Without spare CPU, changes of the controller's leader stall history

Status: open.

**Found by.** The [promise check](promise-check.md), with three nodes per two cores.

**Symptom.** The controller changed its leader every few seconds, and history lagged by 387 s.

**Cause.** Links have a fixed timeout of 1 s, and each new leader reads a table's history before it accepts files. In the simulator, with blocking tasks of 0.3 to 1 s and the leader paused for 1.5 s in every 4 s, a write is not published in five minutes. Without the pauses it is.

**Possible fix.** A timeout for the controller's links that grows after each needless election. It would delay the failover after a pause, and was not attempted, for lack of time.

**Tests.** `ExhaustedResourceScenarioTest.historyAdvancesWithoutSpareCpu` is expected to fail. It models the lack of CPU; the case was not repeated on processes.
