# A query with ON CONFLICT keeps deleted rows after an expression is edited

Status: open.

**Found** by an independent tester (a model) of the Flink fixes, also in build 4e0750cc. One `INSERT ... UNION ALL ... ON CONFLICT DO DEDUPLICATE` resumed a savepoint with `amount * 2` instead of `amount`. Deleted rows stayed. Joins have the same fault.

**Cause.** Flink's materializer finds a retracted row by its values, and has stored those of the former expression.

**Partial fix.** With `DO DEDUPLICATE` and any strategy, `RestoredRows` stores a hash of the query's expressions, and marks the restored rows if it differs. A retraction that equals no row then removes a marked one, if the key's rows come from one source row, or if there is only one and the job has seen every row that it retracts. Otherwise the job fails with advice.
An edit of only a filter marks nothing, because a retraction can then belong to a row that was never stored. An earlier release's savepoint has no hash, so its rows are marked if no retraction of an unedited query could lack a row.

**What remains.** `DO NOTHING` and `DO ERROR`. Their operator matches rows in private methods, in buffers per watermark, so the connector cannot substitute a retraction before it; by reading, a fix must replace that operator.
The job also cannot tell that a retraction lacks a row if a filter is edited together with an expression, or if the edited value equals another row of the key.

**Tests.** In `UnsafeOptionsIT`, `materializerDeletesRowsOfFormerExpression` and `materializerFailsAtAmbiguousRetractionOfFormerExpression` cover the fix; the first failed without it. `materializerKeepsOtherRowOfKeyAfterEditOfFilter` guards its limit. `materializerThatKeepsTheFirstRowDeletesRowOfFormerExpression` is expected to fail.

**Cost.** One more state read per change. The first start after an edit or an upgrade visits every key, and stores two counts for each.
