# A statement set that keeps the plan of `none` deletes a row that moves between its statements

Status: fixed. Outcome: refused.

Two statements with updates cannot write the same columns. See [plan admission](../flink-plan-admission.md) and `UnsafeOptionsIT.unbufferedStatementsOfOneSinkAreRefused`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the Flink fixes. Two filters write one table with `sink.buffering` = `none`, and resume a savepoint of build 4e0750cc. Of 40 rows that then moved between them, 16 were deleted.

**Cause.** Flink merges the sinks with a union. The job keeps the savepoint's plan, which has no buffer to track each branch's rows.

**Partial fix.** It gets the buffer if that keeps the ids of the job's other operators, while the planner still sees `none`. Each change replaces its branch's row, because the planner may have dropped retractions. The operator name `UpsertInput` selects that plan again for later savepoints.
Flink numbers operators breadth-first, so `OperatorIds` accepts other Lodestar sinks without a buffer whose input is no farther from the sources than the union's. On real processes, such a job resumed a savepoint of that build, and kept 37 moved rows.

**What remains.** A job with any other sink, a bounded query that retracts its own rows, and statements with a lookup join, a temporal join or a filter on the time, in which the buffer [would keep deleted rows](flink-upsert-union-buffer-keeps-deleted-rows.md).

**Other attempts.** All were rejected by reading.

| Option | Result |
|---|---|
| The buffer beside all other sinks | It changes the generated ids of deeper operators, and `none` is the only way to resume those savepoints |
| The buffer of a bounded query | It needs all retractions to know whether a row precedes the job |
| Tracking the branches' rows in the writer's memory | Needs a bound, and returns deleted rows if a shuffle sends a row and its retraction to different subtasks |
| Refusing the job | Stops jobs whose statements never share a key, which are right |

**Tests.** In `UnsafeOptionsIT`, `unionWithPlanOfUnbufferedSavepointKeepsMovedRows` covers the fix, as does `unionWithPlanOfUnbufferedSavepointKeepsMovedRowsBesideOtherSink`, which failed without `OperatorIds`. `unionWithPlanOfUnbufferedSavepointKeepsMovedRowsBesideDeeperSink` is expected to fail.

**Cost.** A shuffle, a stored row per key and branch, and delayed deletes. As whenever a savepoint gains a buffer, the writer starts without state, so that resumption does not check the table's UUID or the delete mode.
