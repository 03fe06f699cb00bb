# An edited statement set kept deleted rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. Two statements of one sink had a filter on the time. One lost it before the job resumed a savepoint, and its deleted rows stayed.

**Cause.** A regression of the [branch ids](flink-union-rows-still-deletes-moved-row.md), never released. All branches with such a filter shared one id. It was still in use after the edit, so the stored rows did not count as those of an edited statement.

**Fix.** Every branch has its own id, and `UnionBranch` says separately whether a retraction can take another branch. That also holds for the statements of a [shared writer](flink-unmerged-sinks-delete-moved-row.md), whose first version lacked it.

**Tests.** `UnsafeOptionsIT.statementSetThatResumesWithoutOneTimeFilterDeletesRow` and `retractionThatTakesOtherStatementThanItsRowDeletesIt`.

**Cost.** None.
