# A hung index fsync that delays no request causes a handover only after 10 s

Status: open.

- **Found by** a developer (a model), as the remainder of [the fix for hung index calls](hung-index-io-keeps-leader.md). Build 4e0750cc never hands over.
- **Symptom:** A node should hand over its buckets if an fsync takes 1.5 s. For the index that holds only while writes wait for it. No request fails or waits in this case.
- **Cause:** Flushes and merges run at a low priority, and can wait for a core inside a call. A limit of 1.5 s would take a busy machine for a failed disk; we did not run it.
- **Test:** `IndexStallScenarioTest.leaderHandsOverWhenFsyncThatDelaysNoWriteHangs` is expected to fail.
