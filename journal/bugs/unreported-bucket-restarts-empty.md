# Wiped disks restart a bucket whose first leader the controller missed

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** The controller fails just after a table's creation, its buckets acknowledge writes, and a majority of a bucket's disks is wiped before the controller returns. The bucket then serves as empty.
- **Cause:** The controller's current metadata still calls the bucket new, so empty replicas may start it.
- **Fix:** A node that rejoins with an empty disk, or finds an old or damaged WAL, creates the file `data-loss`. Until it has current metadata, a replica that it lacks then counts as lost even if the bucket is new (`TableWatermark.recordPossibleLoss`).
- **Rejected:** Acknowledging no write before the controller knows of a leader, which makes the first write depend on the controller.
- **Test:** `KnownLossScenarioTest.emptyDisksDoNotStartBucketWhoseLeaderTheControllerMissed` failed before the fix.
- **Cost:** The node cannot tell such a bucket from one that was placed on it in the moment before it stopped. Later tables avoid the node until its metadata is current (`tablesThatAreCreatedDuringDiskReplacementServe`). If that holds for a majority, as with one replica, the new table must be dropped and created again.
