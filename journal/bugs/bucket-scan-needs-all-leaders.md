# A scan of selected buckets failed while another bucket had no leader

Status: fixed.

- **Found by** an independent tester (a model) of the core. Build 4e0750cc has it too.
- **Symptom:** `scan?buckets=0` and `changes?from=snapshot&buckets=0` waited 30 s, and failed because bucket 2 had no leader.
- **Cause:** `ScanQuery` resolved the position of all buckets, and then selected the requested ones.
- **Fix:** It resolves the current position, a time or offsets only for the selected buckets.
- **Test:** `BucketScanIT` fails without the fix.
- **A regression of this fix,** found by another independent tester (a model): a dropped table's position with more buckets got status 400, not 409. The table is now checked first; `HttpApiIT.streamFollowsAndResumesFromItsPosition` fails without that.
- **Cost:** An offset beyond the end of a bucket that is not selected is no longer refused.
