# After `add-column`, a resumed Flink job read its state with swapped columns

Status: fixed, except for [savepoints of earlier releases](flink-added-column-reorders-old-state.md).

**Found** by an independent tester (a model) of the clients and connectors, also in build 4e0750cc. A query uses all columns of a catalog table in another order, as in `GROUP BY sku, store`. After `add-column`, the unchanged SQL resumed its savepoint. Sums restarted from zero and deleted rows stayed, with no error.

**Cause.** Flink pushes no projection into a scan whose columns are all used. With one more column it does, in the order of the query's references. The operator ids stay the same if a `Calc` follows in both plans, and the serializers do if the swapped columns have one type.

**Fix.** The enumerator's state, now in version 5, has the column order of each stateful operator after the source (`StateColumns`): an aggregate's grouping key, or another operator's input. If a resumed job has the same columns in another order, it fails at its start with advice. The savepoint then resumes with a table that is declared with its earlier columns.

**Other attempts.** All were rejected by reading.

| Option | Result |
|---|---|
| Keeping the table's order in the scan | The planner dictates the order of a projection |
| Reporting the earlier columns from the catalog | An edited statement may need the new column, and the catalog does not see the statement |
| Refusing any other order of the source's fields | Also stops projections, and aggregates with one key column, which resume correctly |

**Test.** `RecoveryIT.savepointIsRefusedIfAddedColumnReordersState` failed without the fix, for an aggregate and a Top-N. `savepointResumesIfAddedColumnReordersOnlyTheScan` covers the jobs that must still resume. On real processes, both of the tester's jobs were refused.

**Cost.** The unchanged SQL does not resume, even if the reordered state is empty. An edit that only exchanges the aliases of stored columns is refused too.
