# Marks on a materializer's restored rows deleted valid rows and failed correct jobs

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. These three regressions were never released. Each job has `ON CONFLICT DO DEDUPLICATE` and resumes a savepoint.

| Trigger | Effect | Test in `UnsafeOptionsIT` |
|---|---|---|
| A filter is widened, and a row that it had dropped is deleted. The filter reads other columns, or is a join's condition, or the savepoint is an earlier release's. | Another source row's result was deleted, for 20 of 20 keys | `materializerKeepsOtherRowOfKeyAfterEditOfFilter`, `materializerKeepsOtherRowOfKeyAfterUpgradeWithEditOfFilter` |
| A join selects the metadata timestamp, and a row is updated before and after an upgrade | The job failed | `joinAcceptsUpdateOfRowThatWasUpdatedBeforeUpgrade` |
| The source of an unedited job from `latest` gains a column, and a row that precedes the job is deleted | The job failed with "its query was edited" | `materializerIgnoresRetractionOfUnseenRowAfterColumnIsAddedToTheSource` |

**Cause.** `RestoredRows` inferred an edited expression from a hash of the plan, which a filter or an added column also changes. Without a stored hash it assumed an edit. It also could not tell an update's retraction from a delete.

**Fix.** The mechanism is reverted. A more exact hash would not suffice, because an earlier release's savepoint has none.

**Tests.** Those in the table failed without the fix, except the case of the first that edits only a constant.

**Cost.** Two bugs are open again: [rows of a former expression stay](flink-edited-conflict-clause-keeps-deleted-rows.md), and [an earlier release's retracted rows return](flink-savepoint-has-retracted-rows.md).
