# A sole controller waits for a store identity that it never wrote

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery and the status.
- **Symptom:** A one-node cluster creates its first table during a blob outage, and its machine reboots. The controller and the bucket stay without a leader although the store has returned intact. Build 4e0750cc serves.
- **Cause:** A regression of a041a2c2, the fix for [a sole voter that trusted an empty registry](sole-voter-trusts-empty-registry.md). `SoleControllerVerifier` assumes that a cluster with a table has written the store's identity. A table's creation does not wait for that write, and the node does not write it while it waits for the verifier.
- **Fix:** A sole seed writes `members/CLUSTER/created` before it stores its new cluster, and the verifier accepts a store with that object, or with a table's name.
- **Rejected:** Accepting a member's record, which a restart also writes to an empty mount point.
- **Test:** `HealthScenarioTest.soleNodeServesAfterRebootIfItsFirstTableWasCreatedDuringBlobOutage` failed before the fix.
- **Cost:** A sole seed's first start waits until it can write to the blob store, not only list it. A cluster of an earlier release that has never stored a table's name needs `node confirm-disk` after a reboot.
