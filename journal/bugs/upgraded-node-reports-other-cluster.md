# A node of another protocol version reported another cluster

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools. Build 4e0750cc has it too.
- **Symptom:** A node that was upgraded alone exited with "the seeds belong to another cluster or refuse this node's credentials", and named no version.
- **Cause:** `SeedVerifier` kept only whether each seed refused the node.
- **Fix:** The message has each seed's reason.
- **Test:** `NodeLifecycleIT.namesProtocolVersionsIfSeedsRunAnotherRelease` fails without the fix. `refusesDataDirectoryOfAnotherCluster` now expects the reason that names both clusters.
- **Cost:** None.
