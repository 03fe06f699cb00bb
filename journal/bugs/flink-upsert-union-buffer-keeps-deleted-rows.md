# The buffer of a statement set with the plan of `none` kept deleted rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. Two statements with lookup joins or time filters and `sink.buffering` = `none` resumed a savepoint of build 4e0750cc. A row that had moved or expired stayed after its delete.

**Cause.** A regression of the [buffer for that plan](flink-unbuffered-union-deletes-moved-row.md), never released. It stores a row per branch until that branch retracts it. The planner drops an update's retraction before a lookup join, and that of an expired row takes the other branch.

**Fix.** Such a job gets no buffer, as in that build. Neither does one with a temporal join, which by reading loses the same retractions; no test covers that.

**Tests.** `UnsafeOptionsIT.unionOfLookupsWithPlanOfUnbufferedSavepointDeletesMovedRow` and `unionWithPlanOfUnbufferedSavepointDeletesExpiredRow`.

**Cost.** These jobs remain exposed to the bug that the buffer fixes for others.
