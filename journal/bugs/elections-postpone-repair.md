# Each election of the controller restarted `repair.delay`

Status: fixed.

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With `repair.delay = 20s` and an election every 15 s, a killed node still had its replicas after 76 s. A second failure left 4 of 10 buckets without a leader.

**Cause.** A leader measured the downtime of a node that had never reported to it from its own election.

**Fix.** Each replica of the controller polls the leader's status ten times per `repair.delay`, and at least every 5 s while a node is down (`DowntimeTracker`). As the next leader, it continues from the first status that showed the node as down. It discards that time after 30 s without a status, since the node may have returned meanwhile. A logged downtime was rejected: it changes a stored format, and would start repairs early after a full restart.

**Tests.** `RepairDelayScenarioTest.electionsDoNotRestartDelay` and `crashOfLeaderDoesNotRestartDelay` failed without the fix. The other three tests there check that no repair starts early. The reproduction passes.

**Cost.** One status call per replica and interval. An election can still add one interval, a tenth of `repair.delay`. A leader counts only from its own start as a replica of the controller, so a rolling restart of all of them can restart the delay. A node that returns only between two polls counts as down throughout, if an election follows.
