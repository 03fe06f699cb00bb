# Wiped disks restart a bucket whose first leader the controller missed

Status: open.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** The controller fails just after a table's creation, its buckets acknowledge writes, and a majority of a bucket's disks is wiped before the controller returns. The bucket then serves as empty.
- **Cause:** The controller's current metadata still calls the bucket new, so empty replicas may start it.
- **Fix:** Untried. A node that has lost its disk must not start such a bucket, but it cannot yet tell that loss from an interrupted write of its metadata. Acknowledging no write before the controller knows of a leader would also end it.
- **Test:** `KnownLossScenarioTest.emptyDisksDoNotStartBucketWhoseLeaderTheControllerMissed`, an expected failure.
- **Cost:** None.
