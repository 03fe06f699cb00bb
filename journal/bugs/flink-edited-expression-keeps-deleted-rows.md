# A statement set without a snapshot kept deleted rows after an expression was edited

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. Two statements of one sink read from `latest` or `earliest`, and resumed with `amount * 2` instead of `amount`. Deleted rows stayed, or returned to their values from before the edit.

**Cause.** A regression of the [tracking of a union's rows](flink-statement-set-deletes-moved-rows.md), never released. Such a job can retract rows that it never saw, so `UnionRows` required equal values. The edited statement retracts other values than it has stored.

**Fix.** The row of a statement that the job no longer has matches a retraction with any values.

**Tests.** `UnionRowsTest.editedStatementDeletesRowOfItsFormerExpression` and `rowOfFormerExpressionDoesNotReturnAfterMoveAndDelete`.

**Cost.** [Another statement's retraction can remove that row](flink-unseen-retraction-deletes-edited-row.md).
