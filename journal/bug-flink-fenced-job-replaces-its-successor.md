# A fenced job without a checkpoint can fence its successor

Status: open.

**Found** by an independent tester (a model) of the Flink connector's fixes. Two jobs resumed from one savepoint. The older one was fenced, restarted, and overwrote the rows of the newer one, which failed.

**Cause.** Only a job's own checkpoint showed that it had acquired the token before, so an earlier restart acted as a first start.

**Fix.** The reported case is fixed. `TokenAcquisition` records an acquisition in the JobManager before any write, and a restart that then finds another job's token fails.

A JobManager failover loses that record, so the bug remains if one precedes the fenced job's first checkpoint. That needs a list of replaced jobs in each bucket's replicated state.

**Tests.** `SinkRecoveryIT.fencedJobWithoutCheckpointCannotFenceItsSuccessor` fails without the fix. The reproduction passes.
`...AfterJobManagerFailover` is the expected failure.

**Cost.** Two more calls to the JobManager when a subtask starts.
