# A statement set with a time filter on `COALESCE` of metadata kept deleted rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. One statement of a sink had `COALESCE(event_time, changed_at) > NOW() - ...`, and another took the expired rows. A row that was deleted after it had expired stayed.

**Cause.** A regression of the [rule for bounds on metadata](flink-bounded-statements-delete-moved-rows.md), never released. It assumed that a retraction passes any bound that references metadata, so one that took the other statement matched no row.

**Fix.** `UnionBranch` counts a bound on the time as unstable if metadata is an argument of `COALESCE` or `LEAST`, in the filter or in an earlier operator's column.

**Test.** `UnsafeOptionsIT.statementSetDeletesRowThatExpiredDespiteMetadataInItsFilter`.

**Cost.** Such statements have the [limits of other filters on the time](flink-nondeterministic-filter-loses-retractions.md).
