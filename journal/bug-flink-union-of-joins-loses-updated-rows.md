# Without periodic checkpoints, a union of joins loses updated rows

Status: open.

**Found** by an independent tester (a model) of the Flink fixes. A `UNION ALL` or statement set of joins ran with a parallelism of 2, `table.exec.sink.upsert-materialize` = `NONE` and no checkpoint interval. After an update of each of 2,000 orders' join keys, 475 and 490 rows were missing, with no error. The default materializer with `ON CONFLICT DO DEDUPLICATE` lost none.

**Cause** (by reading). A regression of the [fix for savepoints without checkpoints](bug-flink-savepoint-without-checkpoints-union-keeps-rows.md). The new row and the old row's retraction pass different join subtasks, so the new row can arrive first. If it expects duplicates, `UnionRows.applyChange` replaces the old row, and the late retraction then removes the new one. `AT_LEAST_ONCE` checkpoints take the same path, and lost 470 rows. Build 4e0750cc lost 484 without checkpoints.
Those fixes stay, because the bug without checkpoints needed no option.

**Attempts.** None was run. Without periodic checkpoints, the buffer could expect duplicates only after a restore. Or it could replace rows only for a branch whose upsert key is the sink's key, and otherwise drop only equal rows.

**Tests.** `RetractionIT.unionOfJoinsKeepsUpdatedRowsWithoutCheckpoints` is the expected failure. Each update is a race, so it makes 1,000. `unionOfJoinsKeepsUpdatedRowsWithCheckpoints` runs the same job with checkpoints.
