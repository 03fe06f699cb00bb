# A fenced job without a checkpoint could fence its successor

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector's fixes. Two jobs resumed from one savepoint. The older one was fenced, restarted, and overwrote the rows of the newer one, which failed.

**Cause.** Only a job's own checkpoint showed that it had acquired the token before, so an earlier restart acted as a first start.

**Fix.** Each bucket stores the last 64 replaced jobs of a writer, and gives them no token. Such a job fails without a restart.

**Other attempts.** A record in the JobManager fixed the reported case, but a JobManager failover lost it. It remains for a bucket that has evicted the writer.

**Tests.** `SinkRecoveryIT.fencedJobWithoutCheckpointCannotFenceItsSuccessor` and `...AfterJobManagerFailover` fail without the fix. `WriterFenceScenarioTest` covers a power loss.

**Cost.** Four bytes per replaced job in the bucket's state. Two jobs that resume one savepoint at the same moment can replace each other in different buckets, and both fail.
A job hash has 26 bits, so at most one resumption in a million is refused and must be submitted again.
