# The check of metadata columns refused a bound on a truncated time

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes, as a regression of the [check](flink-metadata-check-accepts-wrong-jobs.md), never released. A job with `FLOOR(changed_at TO HOUR) <= NOW()` failed at its first update. Build 4e0750cc ran it correctly.

**Cause.** Only the metadata and its casts counted as a time that is not in the future.

**Fix.** So do its `FLOOR` and the subtraction of a constant interval. An inclusive comparison of the same `FLOOR` or `YEAR` of such a time and of the current time is accepted too.

**Tests.** `MonotonicityTest`, and `UnsafeOptionsIT.queryThatSelectsMetadataOrHasLowerBoundDeletesRow`. Five new cases of the first failed without the fix.

**Cost.** None. Other expressions that the check does not know are still refused.
