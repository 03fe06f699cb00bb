# A temporary read error at startup discards intact replicas

Status: fixed.

- **Found by** an independent tester (a model) of the [start with an unreadable WAL](unreadable-wal-sector-blocks-start.md), which introduced it.
- **Symptom:** Two or all of three nodes started once while reads of one segment failed with `EIO`. After a restart without the fault, the buckets had no leader. With three, no replica of 4,000 acknowledged, untiered writes remained. Build 4e0750cc refuses the first start, and serves every row after the second.
- **Cause:** `RecoveryReader` counts two failed reads in immediate succession as damage. `WalRecovery.recordDamage` then drops the groups durably, without knowing whether another replica has them.
- **Fix:** That change is undone, and a node now discards an unreadable WAL only if its groups have leaders elsewhere.
- **Test:** `SharedWalTest.keepsEntriesOfASegmentThatBecomesReadableAgain` fails without the fix.
- **Cost:** A node with an unreadable WAL does not start while one of its groups has no leader elsewhere.
