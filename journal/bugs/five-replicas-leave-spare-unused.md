# A spare node could not join beside a second failed replica

Status: fixed.

**Found by.** An independent tester (a model) of the core.

**Symptom.** With two of five replicas failed and one spare node, the spare never voted, and the bucket lost its leader when a third node stopped.

**Cause.** The planner kept the failed node for which it had no spare, and a new replica needs an answer from every member.

**Fix.** A moving group drops its failed nodes if at least three replicas and a majority remain, and no live replica leaves. It grows again once a node is available. A move still waits for a member that has been down for less than `repair.delay`.

**Tests.** `RepairScenarioTest.oneSpareNodeReplacesOneOfTwoFailedReplicas` failed before the fix. The reproduction passes.

**Cost.** A dropped node that returns rebuilds its replica.
