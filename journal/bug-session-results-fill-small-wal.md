# The results of killed clients can fill a small WAL

Status: open.

- **Found by** a developer (a model), in the search of [size limits](size-limits.md).
- **Symptom:** With a `wal.max-size` of 256 KiB, clients that each make 2,000 writes and are killed fill the WAL. A later write is refused until its timeout of 30 s.
- **Cause:** Unconfirmed results stay in the bucket's snapshot until their sessions expire. The snapshot counts against `wal.max-size`, and tiering cannot free it.
- **Possible fix:** Derive the limit on results from `wal.max-size` too, or exclude snapshots from it. Both are untried.
- **Test:** `ExpiryScenarioTest.resultsOfKilledClientsDoNotFillSmallWal` is expected to fail.
