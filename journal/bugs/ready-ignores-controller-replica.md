# Readiness ignored the controller's replica

Status: fixed.

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A node with a replaced disk was ready, and the status healthy, while its controller replica could not recover. Replacing the next disk destroyed the controller's majority.

**Cause.** `/ready` and the node's report counted only the shards' replicas.

**Fix.** The controller's replica counts as recovering and as blocked, keeps `/ready` at 503 until it has caught up, and causes `controller_under_replicated`.

**Tests.** `HealthScenarioTest.recoveringControllerReplicaIsCounted` failed before the fix; `MonitoringIT` covers `/ready`. The reproduction passes.

**Cost.** A controller node that restarts while the controller has no leader serves its buckets, but is not ready until there is one.
