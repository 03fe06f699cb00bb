# A bucket with one replica is not tiered while its node cannot reach the blob store

Status: fixed.

- **Found by** a developer (a model) who tested [cut links](../cut-links.md).
- **Symptom:** After five minutes, history lacks the bucket's last change, while the buckets of other nodes are tiered.
- **Cause:** Only a bucket's followers tier for its leader.
- **Fix:** While its probe of the store fails, the node writes such files in memory, and another node uploads and verifies them (`UploadRelay`).
- **Test:** `OpenBugScenarioTest.soleReplicaIsTieredWhileOnlyOtherNodesReachTheBlobStore` was an expected failure.
- **Cost:** A relayed file ends after 2 MiB of changes, so this is slower than direct tiering. Its rate was not measured.
