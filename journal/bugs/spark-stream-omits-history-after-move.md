# A Spark stream omits the changes from before a move of the blob store

Status: fixed.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** With 9 changes tiered before the move and 3 after it, a stream returned the last 3 and no error: without options, with an early `stream-from-timestamp`, or from a checkpoint of the empty table. A batch read had all 12. In build 4e0750cc, Spark failed with `NotFoundException`.
- **Cause:** `RelocateIceberg` replaces all snapshots with one `replace` snapshot, which streams skip. `IcebergTables` adds the unreadable parent only if it omits a snapshot itself, or if there are 64 snapshots.
- **Fix:** The catalog also adds that parent if the first snapshot has rows and is not an `append`. It builds the metadata on each load, so this covers stores that have already moved.
- **Test:** `MovedStoreTest.streamReadsEveryChangeOrFailsAfterRelocation` fails without the fix. It reads the snapshots as a stream does, without Spark.
- **Cost:** A `stream-from-timestamp` between the last commit and the move fails too, because the move discards that commit's time.
