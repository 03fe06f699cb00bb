# A named reader got no snapshot of the buckets that it gained

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** With `--from snapshot` and a retention, a cache had 106 of 200 rows at a lag of 0.
- **Cause:** A snapshot was taken only if no requested bucket had a committed offset. The others started at the earliest unexpired change.
- **Fix:** The snapshot covers exactly the buckets without an offset.
- **Test:** `ClientLifecycleIT.readerGetsSnapshotOfBucketsThatItGains` fails without the fix. The original case passes on real processes.
- **Cost:** None.
