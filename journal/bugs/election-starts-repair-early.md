# An election starts a repair early after a node's brief return

Status: fixed; the result is right.

**Outcome.** The leader [logs the downtimes](rolling-restart-postpones-repair.md), and clears a node's within one placement round of its first heartbeat. Only a leader that fails within that round leaves the old value. The test passes unchanged.

The rest of this entry describes release 0.3.0.

- **Found by** an independent tester (a model) of [the fix for elections](elections-postpone-repair.md), of which it is a regression.
- **Symptom:** With `repair.delay = 30s`, a node was down for 25 s, became ready, and was killed again at once. After an election, its replicas were replaced within 13 s. Nothing was lost.
- **Cause:** No poll of `DowntimeTracker` saw the node live, so the next leader continued the earlier downtime.
- **Why that fix stays:** This costs early copies for a node that is failing repeatedly. The earlier bug could prevent a repair for good.
- **What a fix needs, not tried:** The leader's own measure of the downtime in the status, which changes the protocol.
- **Test:** `RepairDelayScenarioTest.briefReturnRestartsDelayDespiteElection` is expected to fail.
