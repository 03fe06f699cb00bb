# A Spark stream omits the changes from before a move of the blob store

Status: open.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** With 9 changes tiered before the move and 3 after it, a stream returned the last 3 and no error: without options, with an early `stream-from-timestamp`, or from a checkpoint of the empty table. A batch read had all 12. In build 4e0750cc, Spark failed with `NotFoundException`.
- **Cause:** `RelocateIceberg` replaces all snapshots with one `replace` snapshot, which streams skip. `IcebergTables` adds the unreadable parent only if it omits a snapshot itself, or if there are 64 snapshots.
- **Possible fix, not attempted:** Add that parent also if the first snapshot is not an `append`, or record in `IcebergState` that snapshots were dropped.
- **Workaround:** After a move, read in batch and continue with `stream-from-timestamp`.
- **Test:** `MovedStoreTest.streamReadsEveryChangeOrFailsAfterRelocation` is the expected failure. It reads the snapshots as a stream does, without Spark.
