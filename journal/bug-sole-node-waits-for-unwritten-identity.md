# A sole controller waits for a store identity that it never wrote

Status: open.

- **Found by** an independent tester (a model) of the fixes to recovery and the status.
- **Symptom:** A one-node cluster creates its first table during a blob outage, and its machine reboots. The controller and the bucket stay without a leader although the store has returned intact. Build 4e0750cc serves.
- **Cause:** A regression of a041a2c2, the fix for [a sole voter that trusted an empty registry](bug-sole-voter-trusts-empty-registry.md). `SoleControllerVerifier` assumes that a cluster with a table has written the store's identity. A table's creation does not wait for that write, and the node does not write it while it waits for the verifier.
- **Fix:** Untried. Also accept a store with an entry in `members/CLUSTER/`, provided that the node does not register before the check.
- **Test:** `HealthScenarioTest.soleNodeServesAfterRebootIfItsFirstTableWasCreatedDuringBlobOutage`, an expected failure.
- **Workaround:** Run `lodestar node confirm-disk ID`.
