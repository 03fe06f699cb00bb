# Separate sinks of one table delete a row that moves between their statements

Status: fixed. Outcome: refused.

A table has one sink with updates in a job, unless the columns are disjoint. See [plan admission](../flink-plan-admission.md) and `UnsafeOptionsIT.separateSinksOfOneTableAreRefused`.

The rest of this file describes release 0.3.0.

**Found** by a developer (a model), from a tester's lead. A statement set has a join and a filter that write one table. A row moves from the join's result to the filter's, and is deleted.

**Cause.** Flink merges sinks only if their options, columns, changelog modes and need for a materializer are equal. Otherwise each statement has its own writer, and one's delete can follow the other's insert.

**Partial fix.** `SinkGroup` passes the rows of all such sinks to one writer, which keeps each statement's row of a key in keyed state. The other writers get no rows.

**What remains.** The cases in which [the manual](../../docs/reference/flink.md#details-of-the-plan-checks) says that writers stay separate. The main one is a savepoint of an earlier release: the shared writer changes the generated operator ids, so that job keeps its plan.
Statements with different columns would need a column mask in each buffer. Their intent is also ambiguous: where one adds columns to the other's rows, the delete of the whole row is expected, so failing at a shared key would stop correct jobs.

**Other attempts.** All were rejected by reading.

| Option | Result |
|---|---|
| Refusing the statement set | Stops jobs whose statements never share a key, which are right |
| Deleting only the values or the version that the sink wrote | If a row moves from A to B and back, and B lags, B overwrites A's row and then deletes its own. No condition on one writer's operations prevents both. |

**Tests.** In `UnsafeOptionsIT`, `rowThatMovesBetweenStatementsOfSeparateSinksStays` and `rowsThatMoveBetweenSeparateSinksStayAlsoAfterRescaling` cover the fix, and `savepointOfSeparateWritersResumes` guards the plan. `rowThatMovesBetweenSeparateWritersStays` is expected to fail.
On real processes, six such statement sets stayed right through a killed TaskManager and rescaling, and resumed savepoints of build 4e0750cc.

**Cost.** A shuffle, and a stored row per key and statement, also if the statements never share a key. A filter that shares a writer with a join waits for checkpoints too.
