# A bucket with one replica is not tiered while its node cannot reach the blob store

Status: open.

- **Found by** a developer (a model) who tested [cut links](cut-links.md).
- **Symptom:** After five minutes, history lacks the bucket's last change, while the buckets of other nodes are tiered.
- **Cause:** Only a bucket's followers tier for its leader.
- **Possible fix:** Another node could read the changes from the leader and upload them. That is untried.
- **Test:** `OpenBugScenarioTest.soleReplicaIsTieredWhileOnlyOtherNodesReachTheBlobStore` is expected to fail.
