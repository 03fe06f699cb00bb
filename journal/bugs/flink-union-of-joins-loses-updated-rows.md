# Without periodic checkpoints, a union of joins loses updated rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. A `UNION ALL` or statement set of joins ran with a parallelism of 2, `table.exec.sink.upsert-materialize` = `NONE` and no checkpoint interval. After an update of each of 2,000 orders' join keys, 475 and 490 rows were missing, with no error. The default materializer with `ON CONFLICT DO DEDUPLICATE` lost none.

**Cause.** A regression of the [fix for savepoints without checkpoints](flink-savepoint-without-checkpoints-union-keeps-rows.md). The new row and the old row's retraction pass different join subtasks, so the new row can arrive first. If it expected duplicates, `UnionRows.applyChange` replaced the old row, and the late retraction then removed the new one. `AT_LEAST_ONCE` checkpoints took the same path, and lost 470 rows. Build 4e0750cc lost 484 without checkpoints.

**Fix.** Only a restore causes a replay, so a job that has restored nothing keeps an exact multiset of each key's rows. After a restore, a new row no longer replaces the earlier ones. Instead, a retraction removes the newest matching row and the older rows of its branch. After [two](flink-union-restores-outdated-row.md) [regressions](flink-union-stores-every-appended-row.md), this applies only to a branch with a regular join, aggregate or Top-N.

**Tests.** `RetractionIT.unionOfJoinsKeepsUpdatedRowsWithoutCheckpoints` and `resumedUnionOfJoinsKeepsUpdatedRowsWithoutCheckpoints` block one join subtask to force the order. Both failed without the fix. The two tests of replayed rows in `RecoveryIT` repeat an insert without a restore, and two new ones repeat it after one.

**Cost.** After such a restore, a duplicate stays in the state until its key's next retraction. Rows that are already missing return with their next update, or in a run without state.

**Not covered.** After a restore, [two kinds of update can still lose the row](flink-resumed-union-of-joins-loses-rows.md).
