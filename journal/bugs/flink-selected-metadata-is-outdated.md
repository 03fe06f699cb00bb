# A selected offset or timestamp can be that of an earlier change

Status: fixed. Outcome: refused.

The metadata `offset` and `timestamp` of updates cannot pass a join or a materializer. See [plan admission](../flink-plan-admission.md) and `SinkRecoveryIT.unionThatSelectsOffsetIsRefused`.

The rest of this file describes release 0.3.0.

**Found** by seed 101 of the random Flink comparison, whose timing is not seeded. A join selected the offset, and a key ended with 456 instead of 515.

**Cause.** A join or union can reorder a key's versions, and Flink's materializer then finds the retracted one by its values. Its [equaliser](flink-selected-timestamp-loses-deletes.md) ignores the metadata, so it can remove the newer of two versions that differ in nothing else. The other columns stay right.

**Partial fix.** `SinkUpsertMaterializerWithMaxima` gives an arriving row the greatest metadata among the stored versions that it equals otherwise. The last of them stays until the key's final retraction. It applies if the query selects the metadata itself or a cast of it, and the key of the same source row (`ColumnOrigin`).

**What remains.** A key that is cast to a narrower type or another kind of type, such as `INT` to `DECIMAL`. Other expressions, whose values need not have the order of the changes. A query without the source's key, in which equal rows can come from different source rows. Materializer strategies other than `LEGACY`, for lack of time.

Watermarks, mini-batches and implicit casts were [fixed separately](flink-newest-offset-fix-misses-documented-queries.md).

**Other attempts.** Matching only rows with a lower offset than the retraction was rejected by reading: with three versions in flight, it leaves a row that no retraction matches, so a deleted key would stay.
Removing the version with the least offset in every query was rejected likewise: it is wrong if a join's match changes to a row with a lower offset.

**Tests.** `SinkRecoveryIT.reorderedChangesLeaveTheNewestOffset` covers the fix, and `reorderedChangesLeaveTheExpressionOfTheNewestOffset` is expected to fail.

**Cost.** A second read of the materializer's state for each such row. The operator is replaced by reflection.
