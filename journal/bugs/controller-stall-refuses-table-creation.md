# A stall of the controller made it refuse a new table

Status: fixed.

**Found by.** A developer (a model) who paused the processes of the integration tests at random.

**Symptom.** After all three nodes had paused for under 4 s, a creation failed with "needs 3 running storage nodes for its replicas, but the cluster has 1". All three ran.
Any test that creates a table could fail in that way on an overloaded machine. A drain uses the same probe.

**Cause.** The probe of the nodes did not wait for one that had been silent for 3 s, and counted the controller's own stall as that silence. A stall during the probe also used up its timeout.

**Fix.** A gap between the reports of all nodes, its own included, shows the controller that it has stalled. The probe then gives each node the whole liveness timeout, and renews its own timeout once.

**Rejected.** Waiting before every refusal would let the client start further attempts, so that a refusal for a stopped node would become an unknown outcome.

**Test.** `ControllerTest.createsTableDespitePauseOfAllNodes` failed with that message for each seed before the fix.
On three real nodes with pauses of 3.5 s, five of six creations were refused before the fix, and none after it.

**Cost.** If a node is down, a creation or drain right after a stall of the controller waits up to 3 s.
