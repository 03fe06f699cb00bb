# With at-least-once checkpoints, a Flink union kept deleted rows

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. Two filters of a statement set wrote one table with `execution.checkpointing.mode` = `AT_LEAST_ONCE`, and a TaskManager was killed during the snapshot. Of 300,000 rows that were deleted later, 1,598 stayed. Build 4e0750cc left none.

**Cause.** `UnionRows` keeps a multiset of each key's rows. Without barrier alignment, a checkpoint contains rows that the source replays. They were stored twice, and a delete removed one.

**Fix.** In that mode, a branch's new row replaces its earlier ones, so a replay is idempotent. `RetractionBuffer` records this in its state, because a job with exactly-once checkpoints can resume such a checkpoint. Other jobs are unchanged. A [later fix](flink-union-of-joins-loses-updated-rows.md) removes the earlier rows at the retraction instead, if the branch has a regular join, aggregate or Top-N.

**Other attempts.** Both were rejected by reading.

| Option | Result |
|---|---|
| Turning on barrier alignment | Flink copies the job's configuration before the sink sees its input |
| Dropping only equal rows | A replay can have other values, as from `NOW()` or a lookup |

**Test.** `UnionRowsTest.replayedChangesLeaveOneRowPerBranch` and `RecoveryIT.unionDeletesReplayedRowWithAtLeastOnceCheckpoints` failed without the fix. The tester's case left no row in two runs on real processes.

**Cost.** In that mode, if `table.exec.sink.upsert-materialize` = `NONE` lets one branch have several rows of a key, the first retraction removes that branch's row, as in a query without a union.
