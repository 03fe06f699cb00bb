# An election starts a repair early after a node's brief return

Status: open.

- **Found by** an independent tester (a model) of [the fix for elections](bug-elections-postpone-repair.md), of which it is a regression.
- **Symptom:** With `repair.delay = 30s`, a node was down for 25 s, became ready, and was killed again at once. After an election, its replicas were replaced within 13 s. Nothing was lost.
- **Cause:** No poll of `DowntimeTracker` saw the node live, so the next leader continued the earlier downtime.
- **Why that fix stays:** This costs early copies for a node that is failing repeatedly. The earlier bug could prevent a repair for good.
- **What a fix needs, not tried:** The leader's own measure of the downtime in the status, which changes the protocol.
- **Test:** `RepairDelayScenarioTest.briefReturnRestartsDelayDespiteElection` is expected to fail.
