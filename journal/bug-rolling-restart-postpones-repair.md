# A restart of the controller's nodes restarts `repair.delay`

Status: open.

- **Found by** a developer (a model), as the remainder of [the fix for elections](bug-elections-postpone-repair.md). Build 4e0750cc restarts the delay at every election.
- **Symptom:** A node is down, and the controller's nodes restart in turn. Its buckets are repaired a whole `repair.delay` after the new leader's start.
- **Cause:** The downtime is only in the memory of the controller's replicas.
- **What a fix needs, not tried:** A field for the downtime in the status, which changes the protocol, or a logged downtime, which changes a stored format.
- **Test:** `RepairDelayScenarioTest.rollingRestartOfControllerDoesNotRestartDelay` is expected to fail.
