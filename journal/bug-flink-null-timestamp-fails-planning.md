# A Flink filter with a null timestamp constant cannot be planned

Status: open.

**Found** by seed 1045 of the random Flink comparison. `explainSql` threw a `NullPointerException` for a filter on a computed column.

**Cause.** Flink 2.3's `RexNodeToExpressionConverter.visitLiteral` does not expect a null `TIMESTAMP_LTZ`. It runs before the connector sees the filter, for each source that implements `SupportsFilterPushDown`.

**Untried.** A source that does not implement that interface if `scan.key-pruning` is off would give users a way around it.

**Test.** `KeyPruningIT.plansFilterWithNullTimestamp` is expected to fail.
