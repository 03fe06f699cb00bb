# A paused TaskManager overwrote the sink with old rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. A TaskManager resumed after Flink had replaced it, and 506 to 1,000 of 1,000 keys went back to older values.

**Cause.** Nothing fenced an earlier attempt, which writes until it learns of its cancellation.

**Fix.** Each write carries a [token](../../docs/reference/formats/bucket.md#writers), and the bucket's leader rejects all but the current ones (`WriterFence`). The tokens are part of the log and of the bucket's state.

| Part of the token | Source | Purpose |
|---|---|---|
| Writer id | A hash of the job and operator, then inherited through state | Independent jobs differ; a resumed job fences its predecessor |
| Generation | A hash of the execution graph's id | Rescaling and a JobManager failover, which resets attempt numbers, fence all old subtasks |
| Subtask and attempt | Flink | A regional failover fences only the restarted subtasks |

Generations have no order, and no clock is involved. A subtask reads a bucket's generation, has the JobManager confirm its attempt, and replaces what it read by compare-and-set.
So an attempt that was paused before it registered cannot fence its replacement. An unknown writer is rejected, which makes eviction safe.
`SinkTask` relies on internals of Flink 2.3; check it when Flink is upgraded.

**Other attempts.** An operator coordinator could issue ordered tokens, but Flink's sink writer cannot have one, and another operator would change the ids in savepoints.
The job id and attempt number alone give no order across a JobManager failover or rescaling.

**Tests.** Three tests of `SinkRecoveryIT` (`replacedAttempt...` and `resumedJobFences...`) fail without the fix. `WriterFenceScenarioTest` covers log cuts, power loss, a move and eviction.
The reproduction passes: 0 of 1,000 keys differ.

**Cost.** Log entries and bucket states have version 5, the transport 3, and the writer's state 2. A write has about 20 more bytes on the wire, and an entry one more record per writer; throughput was not measured.
Each starting subtask writes to every bucket, so all must be available. Of two live jobs that descend from one savepoint, one fails. A bucket's tokens take at most about 1 MiB of heap, outside the memory budget.
