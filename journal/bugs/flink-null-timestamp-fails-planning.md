# A Flink filter with a null timestamp constant cannot be planned

Status: reclassified. Outcome: the engine's own.

`EngineBehaviorIT.filterWithNullTimestampFailsPlanningForAnySourceWithFilterPushdown` shows it without a Lodestar table.

The rest of this file describes release 0.3.0.

**Found** by seed 1045 of the random Flink comparison. `explainSql` threw a `NullPointerException` for a filter on a computed column.

**Cause.** Flink 2.3's `RexNodeToExpressionConverter.visitLiteral` does not expect a null `TIMESTAMP_LTZ`. It runs before the connector sees the filter, for each source that implements `SupportsFilterPushDown`.

**Attempts.** The first was run, and the others were rejected by reading Flink's source. Its rule tests only the source's class, has no option, and calls the connector after the conversion.

| Option | Result |
|---|---|
| Never implementing the interface | The query is planned, but 13 cases of `KeyPruningIT` fail. It removes key pruning, and changes the plan of every savepoint that has it |
| Omitting it if `scan.key-pruning` is off | The default still fails. Scans with and without a filter then share a source, which changes the operator ids of savepoints that need this option. |
| Omitting it for such queries | The connector does not see the statement before the rule runs |

**Test.** `KeyPruningIT.plansFilterWithNullTimestamp` is expected to fail.
