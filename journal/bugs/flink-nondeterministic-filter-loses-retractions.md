# A filter on the current time loses retractions

Status: fixed. Outcome: refused.

A filter of updates on the time or a random number is refused. See [plan admission](../flink-plan-admission.md) and `UnsafeOptionsIT.filterOnCurrentTimeIsRefused`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the connectors, by reading, and then reproduced. A row passes `WHERE t > NOW()`, expires, and is deleted. It stays in the sink. So did a quarter of the deleted rows with `RAND() < 0.5`.

**Cause.** Flink evaluates the filter again for a retraction, with any connector.

**Partial fix.** A job whose filter depends on `RAND`, `RAND_INTEGER` or `UUID` fails at the source's first retraction, and names a deterministic filter (`RandomFilters`).

**What remains.** A filter on the current time. Also, if two statements of one sink both have such a filter or a lookup join, and no column that both select alike differs, the [sink cannot tell](flink-union-rows-still-deletes-moved-row.md) whose retraction of an unseen row it has.

**Other attempts.** All were rejected by reading.

| Option | Result |
|---|---|
| Failing at the first retraction | Stops jobs whose rows change only before they expire, which are right |
| Failing at the retraction of an expired row | The source does not know whether the row had passed the filter |
| Passing all retractions, by changing the generated code | Deletes rows that never passed, such as those of a backfill, and corrupts aggregates |
| Passing them to a sink that stores its rows and ignores the others | Evaluates the projection on rows that the filter guards against, such as a division by zero, and does not help aggregates |
| Evaluating a retraction as of the job's start | Also retracts rows that arrived after they had expired |

**Tests.** `UnsafeOptionsIT.randomFilterFailsAtFirstRetraction` covers the fix, and `filterOnCurrentTimeDeletesExpiredRowThatLeavesTheTable` is expected to fail.
