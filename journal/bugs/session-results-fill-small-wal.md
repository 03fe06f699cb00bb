# The results of killed clients can fill a small WAL

Status: fixed.

- **Found by** a developer (a model), in the search of [size limits](../size-limits.md).
- **Symptom:** With a `wal.max-size` of 256 KiB, clients that each make 2,000 writes and are killed fill the WAL. A later write is refused until its timeout of 30 s.
- **Cause:** Unconfirmed results stay in the bucket's snapshot until their sessions expire. The snapshot counts against `wal.max-size`, and tiering cannot free it.
- **Fix:** The limits on results also follow from `wal.max-size`. Idempotency keys filled the WAL likewise, so new ones are refused from half of it. Excluding both from `wal.max-size` was rejected, because it bounds the disk's use.
- **Tests:** `ExpiryScenarioTest.resultsOfKilledClientsDoNotFillSmallWal` and `idempotencyKeysDoNotFillSmallWal`.
- **Cost:** With under 128 MiB of WAL per shard, windows shrink earlier.
