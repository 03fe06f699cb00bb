# A Spark stream with an old checkpoint resumes on a re-created table

Status: ended by [the Spark jar](../spark-jar.md), which replaces the fixes and tests below where they concern Spark.

- **Found by** an independent tester (a model), and reproduced by a developer (a model). It is the remainder of [an earlier fix](spark-stream-resumes-on-other-table.md).
- **Symptom:** On build 4e0750cc, a stream read 3 changes, and its table was dropped, created again and given 5 changes. After the upgrade and 2 more, the stream returned 4 of those 7. On a table that was not dropped, it resumed exactly.
- **Cause:** Older builds use a commit's sequence as its snapshot id in every table, and those snapshots keep their ids.
- **Why no fix is exact:** In the reproduction, the checkpoints of the two tables had the same offset, byte for byte: `{"version":1,"snapshot_id":4,"position":1,"scan_all_files":false}`. Spark sends the catalog nothing of a checkpoint, so one of the dropped table cannot be told from a valid one of its successor.
- **Rejected:** Withdrawing the old ids, which would fail every valid stream at the upgrade. Doing so only for a name with a dropped table would still fail the valid streams of its successor, and miss a purged table.
- **Not tried:** A wrapper in the Python package that compares `batchTimestampMs` in the checkpoint's offset log with the table's creation time. It would cover only PySpark, and depend on the driver's clock.
- **Workaround:** Use a new checkpoint, and rebuild the output from a batch read.
- **Test:** `StoredIcebergTest.listsNoSnapshotIdThatOtherTablesHave` is the expected failure. It checks the cause on the stored data of build 4e0750cc, without Spark.
