# A two-phase maximum of the metadata failed at the first update

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. With mini-batches, `MAX(change_offset)` failed the job at an update. Build 4e0750cc ran it, but [did not raise the maximum](flink-metadata-check-accepts-wrong-jobs.md).

**Cause.** Both images of an update have the same metadata, so they cancel each other in the local aggregate. The check therefore refused updates.

**Fix.** If only projections and aggregates read the metadata, the source gives an update's retraction the offset -1 and the time 0. The rules of a one-phase maximum then apply. If the same source also passes its metadata to a sink, join or lower bound, the job still fails, because they would see those values.

**Other attempts.** Rejected by reading: forcing one phase changes every aggregate of the session, and the plans of savepoints.

**Tests.** In `UnsafeOptionsIT`, `maximumOfOffsetInTwoPhasesAcceptsUpdatesButNoDelete` failed without the fix. `maximumOfOffsetInTwoPhasesBesideOtherReaderFailsAtFirstUpdate` guards the limit.

**Cost.** The aggregate's state keeps an entry for each version, because no retraction removes one.
