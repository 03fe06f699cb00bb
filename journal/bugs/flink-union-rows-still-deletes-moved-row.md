# A statement set still deleted some moved rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. Two `INSERT`s write one table, after a savepoint of an earlier release, or from `latest` with `NOW()` or equal values. A row that moved between their filters was deleted.

**Cause.** The [earlier fix](flink-statement-set-deletes-moved-rows.md) matched a retraction by its values, so that of a row which it had never stored removed the other statement's new row.

**Fix.** `UnionBranches` marks each record with its branch, and a retraction removes only a row of the same branch. The id is a hash of the branch's operators, so statements can be reordered, and a row of an edited statement matches any branch.
A retraction can take another branch than its row did if both have a lookup join or [a filter on the time](flink-bounded-statements-delete-moved-rows.md). Between two such branches, values still decide; [that remains open](flink-nondeterministic-filter-loses-retractions.md).

**Other attempts.** Rejected by reading: an operator per branch changes the operator ids of savepoints, and an insert of each unseen row in the source does not cover old savepoints.

**Tests.** `UnsafeOptionsIT.olderRowsThatMoveBetweenStatementsWithEqualValuesStay`. `statementSetThatResumesInOtherOrderOrWithOtherFiltersDeletesRow` guards the ids.

**Cost.** 8 bytes per record and stored row. The planner's constraint enforcer is replaced, and the input gate is read, by reflection.
