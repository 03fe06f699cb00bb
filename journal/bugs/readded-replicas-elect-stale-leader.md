# Replicas that were added again elected an outdated one

Status: fixed.

- **Found by** an independent tester (a model) of the core.
- **Symptom:** Buckets moved from nodes 1 to 3 to nodes 4 to 6 while node 3 was down, and started to move back. With only nodes 1 to 3 up, all eight returned old rows and acknowledged writes that were then lost. Nodes later halted with two leaders in one term.
- **Cause:** Recovery assumed that some member of a configuration knows its successor. A member that was removed and added again has forgotten it, so the two empty replicas took node 3's configuration for the latest.
- **Fix:** A replica that has lost or deleted its log reports its placement's version in recovery. If a member's is newer than every known configuration, the round needs a placement at least that new, and an answer from each of its hosts. Keeping the tombstone was rejected, because a new disk erases it too. Using only the asker's own placement fails if the asker is a restored backup.
- **Test:** Both cases of `RecreatedReplicaTest` fail without the fix. The original case passes on real processes.
- **Cost:** One field in the replication protocol. A wiped member also waits for the hosts of a move that its leader has not begun.
