# A query with ON CONFLICT keeps deleted rows after an expression is edited

Status: fixed. Outcome: refused.

The state of an edited plan is refused. See [saved state](../flink-saved-state.md) and `UnsafeOptionsIT.materializerThatResumesWithEditedExpressionIsRefused`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the Flink fixes, also in build 4e0750cc. One `INSERT ... UNION ALL ... ON CONFLICT DO DEDUPLICATE` resumed a savepoint with `amount * 2` instead of `amount`. Deleted rows stayed. Joins have the same fault.

**Cause.** Flink's materializer finds a retracted row by its values, and has stored those of the former expression.

**Failed attempt.** For `DO DEDUPLICATE`, the materializer stored a hash of the query's expressions, and marked its restored rows if the hash differed. A retraction that equaled no row then removed a marked one, or failed the job if it could belong to several. That fixed the reported case, but [deleted valid rows and failed unedited jobs](flink-restored-row-marks-break-correct-jobs.md), so it was reverted.

The operator of `DO NOTHING` and `DO ERROR` matches rows in private methods, in buffers per watermark. By reading, a fix must replace it.

**Not tried.** Removing all rows of a key at a retraction without an equal row, only if the key identifies one source row. That needs no hash, but does not cover joins.

**Tests.** In `UnsafeOptionsIT`, `materializerDeletesRowsOfFormerExpression` and `materializerThatKeepsTheFirstRowDeletesRowOfFormerExpression` are expected to fail.
