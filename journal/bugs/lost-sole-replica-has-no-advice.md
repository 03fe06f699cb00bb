# A lost bucket with one replica had no advice, and kept its node unready

Status: fixed.

**Found by.** An independent tester (a model) of the core.

**Symptom.** After a disk's replacement, such a bucket stayed down without advice, and `/ready` stayed 503, so the runbook's procedure never ended.

**Cause.** The advice needed two blocked nodes, and readiness waited for a recovery that has no source.

**Fix.** The status advises the original disk or `restore --tiered-only`, and stays unavailable. `/ready` skips a sole replica that is known to be lost, since another node's stop cannot affect it.

**Tests.** `HealthScenarioTest.soleReplicaOnReplacedDiskGetsAdvice` failed before the fix. `MonitoringIT` repeats the case on processes.

**Cost.** Such a node is ready although one of its buckets is down.
