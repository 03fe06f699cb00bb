# Separate sinks of one table delete a row that moves between their statements

Status: open.

**Found** by a developer (a model), from a tester's lead. A statement set has a join and a filter that write one table. A row moves from the join's result to the filter's, and is deleted.

**Cause.** Flink merges sinks only if their options, columns, changelog modes and need for a materializer are equal. Otherwise each statement has its own writer, and one's delete can follow the other's insert.

**Other attempts.** All were rejected by reading.

| Option | Result |
|---|---|
| Refusing the statement set | Stops jobs whose statements never share a key, which are right |
| Deleting only if the row has the retracted values | Misses deletes, because buffers skip intermediate values, and is still wrong for equal values |
| Deleting only the version that the sink wrote | Needs each key's offset in keyed state, which the writer lacks |
| Passing all inputs to one writer | Changes the operator ids of savepoints |

**Test.** `UnsafeOptionsIT.rowThatMovesBetweenStatementsOfSeparateSinksStays` is expected to fail.
