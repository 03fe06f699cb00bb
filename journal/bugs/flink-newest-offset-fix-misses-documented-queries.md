# A selected offset stayed outdated after a watermark or an implicit cast

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. A union with `ON CONFLICT` selected the key and the offset, as the manual advises. With a `WATERMARK` clause or a wider sink column, about half of the moved rows had an earlier offset; with mini-batches, a few had.

**Cause.** The [fix for selected metadata](flink-selected-metadata-is-outdated.md) did not apply. `ColumnOrigin` stopped at the operators that assign watermarks and mini-batches, at nested casts, and at any cast of a key. The planner casts the metadata of a table with a watermark, and all columns of a sink if one needs it.

**Fix.** It passes those operators, nested casts of metadata, and a cast of a key to its own type, a longer string or a wider integer.

**Tests.** `SinkRecoveryIT.reorderedChangesWithWatermarkLeaveTheNewestOffset` and `reorderedChangesWithWidenedKeyLeaveTheNewestOffset`. No test covers mini-batches.

**Cost.** That of the earlier fix, in more queries.
