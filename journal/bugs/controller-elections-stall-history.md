# Without spare CPU, changes of the controller's leader stall history

Status: fixed.

**Found by.** The [promise check](../promise-check.md), with three nodes per two cores.

**Symptom.** The controller changed its leader every few seconds, and history lagged by 387 s.

**Cause.** Links have a fixed timeout of 1 s, and each new leader reads a table's history before it accepts files. In the simulator, with blocking tasks of 0.3 to 1 s and the leader paused for 1.5 s in every 4 s, a write is not published in five minutes. Without the pauses it is.

**Fix.** `LinkTimeout` counts the timeouts of the controller's leader whose node was back within 8 s. From the third on, each doubles the timeout, up to 8 s. Two minutes without one undo a step.

**Tests.** `ExhaustedResourceScenarioTest.historyAdvancesWithoutSpareCpu` was an expected failure. `LinkTimeoutTest` covers the decay.

**Cost.** After repeated short pauses, the controller takes [up to 8 s](stalls-slow-controller-failover.md) to replace a silent leader. A crash, which closes the connections, and the buckets' failover are unaffected.
