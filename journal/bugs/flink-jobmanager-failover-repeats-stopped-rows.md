# After a JobManager failover, a resumed job writes the stopped job's last rows again

Status: fixed. Outcome: right.

Each bucket keeps the writer's completed checkpoint through later generations, so a resumed job finds it after any failover. See [saved state](../flink-saved-state.md). `SinkRecoveryIT.jobManagerFailoverBeforeFirstCheckpointKeepsUpdatesThatFollowedTheStop` failed before, and passes unchanged.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the connectors. An aggregate stopped with a savepoint, a service updated its 100 rows, and the job resumed. The JobManager was killed after the first checkpoint, and the job overwrote all updates.

**Cause.** The resumed job replaces the [evidence of the stop](flink-resume-rewrites-released-rows.md) in the buckets, and kept it only in the JobManager's memory. Its first checkpoint still holds the stop's rows.

**Partial fix.** The writer's state has the id of that savepoint. A rollback still makes the job write the rows again.

**What remains.** A JobManager failover before the first checkpoint. The job then restores the savepoint itself, and has no state of its own.

**Other attempts.** Both were rejected by reading.

| Option | Result |
|---|---|
| Skipping the rows whenever the buckets have a generation of this job | Loses them if the stop had failed before it wrote them |
| A flag in the job's generation | All subtasks must agree on the generation before the first one has seen the evidence |

**Tests.** In `SinkRecoveryIT`, `jobManagerFailoverKeepsUpdatesThatFollowedTheStop` failed without the fix, and `jobManagerFailoverBeforeFirstCheckpointKeepsUpdatesThatFollowedTheStop` is expected to fail.

**Cost.** Version 3 of the writer's state, with 8 more bytes.
