# A restart of the controller's nodes restarts `repair.delay`

Status: fixed; the result is right.

**Outcome.** The leader now logs each down node's seconds of downtime, and its successor adds to them. The polling by every replica is gone.

A logged start time was the first idea. The wall clock may be wrong, and the cluster's age loses up to 10 s at each election, so frequent elections would postpone a repair again. A counter that is logged every second loses at most a second and the time without a leader.
The log also survives a restart of the whole cluster, after which a node that starts late must get the full delay. So each entry names the processes of the controller's replicas, and counts only while one of them still runs. The test passes unchanged.

The rest of this entry describes release 0.3.0.

- **Found by** a developer (a model), as the remainder of [the fix for elections](elections-postpone-repair.md). Build 4e0750cc restarts the delay at every election.
- **Symptom:** A node is down, and the controller's nodes restart in turn. Its buckets are repaired a whole `repair.delay` after the new leader's start.
- **Cause:** The downtime is only in the memory of the controller's replicas.
- **What a fix needs, not tried:** A field for the downtime in the status, which changes the protocol, or a logged downtime, which changes a stored format.
- **Test:** `RepairDelayScenarioTest.rollingRestartOfControllerDoesNotRestartDelay` is expected to fail.
