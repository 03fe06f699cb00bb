# The status was healthy while buckets had two replicas in one rack

Status: fixed.

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A rack returned after a repair, and the status was healthy before its replicas had moved back. A restart of another rack, which the runbook allows in a healthy cluster, left 15 of 16 buckets without a leader.

**Cause.** The status counted live voters and ignored their racks.

**Fix.** The status reports `under_replicated` or `controller_under_replicated` while a group's voters share a rack and a move to a better placement is in progress or possible. It uses the planner's own search, so a cluster that has no other rack, or no disk space there, stays healthy. A first version missed the step in which the old and the new replica both vote. The existing kinds were reused to leave the protocol unchanged.

**Tests.** `RackScenarioTest.clusterIsDegradedUntilVotersSpanAllRacks` failed before the fix. `clusterIsHealthyWithoutThirdRack` checks the opposite case. The reproduction passes.

**Cost.** A cluster is degraded until the copies to a returned or new rack are complete, which can raise the alert for under-replication. Each status reads the racks of all buckets, and builds the planner's state if some may have a better placement.
