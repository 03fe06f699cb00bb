# A statement set cannot resume after a column is added to its sink

Status: reclassified. Outcome: refused.

The added column gives the statement another plan, whose state is refused by rule. The refusal is unchanged, so this is reclassified and not fixed. With the sink's earlier columns, the job resumes: `UnsafeOptionsIT.savepointNeedsTheEarlierColumnsOfItsSink`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the Flink fixes, also in build 4e0750cc. Statements name their columns and delete mode, and write a catalog table. After `add-column`, the job does not start from its savepoint. No row is wrong.

**Cause.** The catalog reports the table's current columns, and the planner pads each statement with a null. A statement without a projection gains one, which changes the generated operator ids. With `ON CONFLICT`, also in a single statement, the materializer's rows gain a field, and Flink refuses their state.

**What was run.** Five statement sets. Two whose statements have filters or an aggregate resumed. All five resumed with a sink that is declared with its earlier columns and `sink.delete-mode`.

**Attempts.** Both were rejected by reading.

| Option | Result |
|---|---|
| Reporting the earlier columns from the catalog | The savepoint's metadata does not have them, and an edited statement may need the new one |
| A serializer that pads the materializer's restored rows | Needs a migration for each strategy's state, and leaves the operator ids wrong |

**Test.** `UnsafeOptionsIT.statementSetResumesAfterColumnIsAddedToItsSink` is expected to fail, for each cause.
