# After `add-column`, an earlier release's savepoint is read with swapped columns

Status: fixed. Outcome: refused.

State from before 0.3.0 is refused, and so is another `pipeline.vertex-description-mode`. See [saved state](../flink-saved-state.md) and `RecoveryIT.otherVertexDescriptionModeIsRefused`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the clients and connectors. It is the remainder of [a fixed bug](flink-add-column-swaps-restored-columns.md), and has the same symptom.

**Cause.** The check needs the column order that the savepoint's job had. Earlier releases did not store it, and a job with `pipeline.vertex-description-mode` = `CASCADING` cannot find it in its operators' descriptions.

**Why it is open.** Such a savepoint has neither column names nor the table's column count at the time of planning. A job that was planned before `add-column` leaves the same operator ids and serializers as one that was planned after it. Refusing both would stop correct upgrades of queries that omit a table's last column.

**Test.** `RecoveryIT.savepointWithoutColumnOrderResumesAfterColumnIsAdded` is expected to fail.
