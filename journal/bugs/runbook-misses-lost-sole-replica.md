# The replacement of a disk could miss the advice for a lost sole replica

Status: fixed.

**Found** as a lead by an independent tester (a model) of the operator's tools, and confirmed on three processes. The runbook had the operator look for `has lost the only replica` once the node was ready. For about 10 s more, `node list` warned only that a bucket had no leader.

**Cause.** `/ready` ignores a lost sole replica at once, whereas the advice waits for 10 s.

**Fix.** The runbook's step waits until the cluster is healthy or the advice appears. The delay stays: every new replica briefly counts as having lost its data, and the advice is to purge a table.

**Test.** `HealthScenarioTest.lostSoleReplicaHasWarningUntilItsAdvice` checks what the step relies on. It also passed before, since only the procedure has changed.

**Cost.** None.
