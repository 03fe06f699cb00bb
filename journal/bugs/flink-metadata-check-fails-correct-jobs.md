# The check of metadata columns failed correct jobs

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes, as a regression of 25a91908. Jobs failed at their first update with `YEAR(t) >= 2020`, `t + INTERVAL '1' DAY > NOW()`, `BETWEEN ... AND NOW()`, a bound in a join, or `MAX(t)` by a value column. Another strategy of the materializer was refused in planning.

**Cause.** The check knew only a bare lower bound, and only key columns as groups.

**Fix.** `Monotonicity` derives whether a filter or an inner join's condition can reject a retraction whose row it has passed. A maximum fails only at an update that changes a column of its groups or filters (`FieldLineage`). The other materializers get a key extractor that ignores the unstable columns.

**Kept refusals.** The tester's job that selects the timestamp through two joins was right only while the other tables never changed. Its second join has no unique key and finds a stored row by all columns, so it keeps the old row, and joins it with each later change. On build 4e0750cc, one such change reverted an updated row and restored one that had left the result. A failure is better than that.
A fixed upper bound is refused too, although the job is right until that time or offset.

**Tests.** `MonotonicityTest`, and in `UnsafeOptionsIT`: `queryThatSelectsMetadataOrHasLowerBoundDeletesRow`, `maximumOfOffsetByValueAcceptsUpdatesWithinTheGroup` and `materializerOfAnyStrategyDeletesRowWithSelectedOffset`.

**Cost.** None measured.
