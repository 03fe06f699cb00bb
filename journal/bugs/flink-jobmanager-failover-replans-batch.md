# A batch job read a newer snapshot after a JobManager failover

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. `INSERT INTO prices SELECT sku, price + 1 FROM prices` raised every price by 2.

**Cause.** The snapshot's offsets were only in the JobManager's memory.

**Fix.** They are [part of the job graph](adaptive-scheduler-skips-changes.md), which Flink recovers.

**Tests.** That bug's test covers the mechanism. The reproduction, on a session cluster with ZooKeeper, ends with all 1,000,000 prices at 101. Application mode was not run.

**Cost.** None beyond that fix.
