# Two statements of one sink deleted a row that moved between their filters

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. 100 of 200 rows were deleted, although each was in the result of one statement.

**Cause.** Flink merges the statements into a union without a materializer. The new row of one branch can precede the retraction of the other, which the sink took for a delete.

**Fix.** After such a union, the sink stores each key's rows (`UnionRows`), and deletes a key only when none remains. Statements whose sinks have different options are not merged, and are independent writers, like two jobs.

**Other attempts.** A refusal was rejected by reading: it would stop correct jobs whose statements never share a key.

**Tests.** `UnsafeOptionsIT.rowsThatMoveBetweenStatementsOfOneSinkStay`.

**Cost.** Keyed state for each row of such a union, which does not expire. A savepoint of an earlier release lacks it.
