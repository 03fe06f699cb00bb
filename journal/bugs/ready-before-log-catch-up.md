# A node was ready before it had its log

Status: fixed.

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** In a rolling restart, a node was ready with 20 of 191 MB of its backlog. Once the next node stopped, writes timed out.

**Cause.** A follower compared its state only with the commit index within its own log.

**Fix.** It compares its log with the commit index in each append. From its start or a gap until it has reached that index, and again once it is 128 entries behind, it is not ready, and its leader does not count it toward the redundancy.

**Tests.** `HealthScenarioTest.bucketIsUnderReplicatedUntilRestartedReplicaHasTheLog` failed before the fix. In the reproduction, none of 7,020 requests failed.

**Cost.** A rolling restart waits for each catch-up. A follower that falls far behind under overload becomes unready.
