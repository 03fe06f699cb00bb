# After `node remove --lost`, a full follower kept its buckets down

Status: fixed. One developer (a model) began the fix, and another reviewed and completed it.

- **Found by** an independent tester (a model) of full disks.
- **Symptom:** A follower's disk filled during a blob outage, and the third node was declared lost. After the outage, writes and lookups failed and nothing was tiered, until the disk had more space. No data was lost.
- **Cause:** No replica tiered or cut its log before the new epoch had started. The quorum was both survivors, and the full follower dropped the epoch's entry, or the uncommitted entries before it.
- **Fix:**
  - A replica keeps its commit index from before it knew of a lost member, and stores that one. Up to that *intact* index it cuts its log and, as the elected leader, tiers it. That frees space for the uncommitted entries.
  - A full follower appends the epoch's entry unconditionally, like the configuration before it.
- **Why it is safe:** Only a tail that commits because of the declaration [may not continue history](full-disks-block-new-leader.md). That needs a recovery round in which every survivor names the lost member, so each has stopped its intact index by then.
  Earlier entries could be tiered and cut just as well while the member was only down. The exception is a quorum that members who left in a missed move have reduced, which a replica may learn later; no entry then counts as intact.
  Elections and commits follow the same rules as before, and the stored commit index is still a lower bound.
- **Failed attempts:**
  - Letting the epoch's entry use the reserve. Another bucket's uncommitted entries could use it up first, and the waiting bucket then kept the shared WAL from shrinking.
  - Cutting wherever the log equals history, rejected by reading. `HistoryGuard` skips later comparisons once a log has extended history.
  - Advancing the intact index to the configuration of a new epoch that has another lost member, rejected by reading. That could include a tail of the second loss.
- **Limits, by reading:** The group still waits for disk space after such a missed move, or if its elected leader has applied entries beyond its intact index, as after a former leader that learned of the loss later.
  A commit index that an earlier build stored between the commits of the tail and of the epoch's configuration counts as intact. A cut shortens the log that `DivergenceSearch` compares, as it does without a declared loss.
- **Related:** [The declaration itself failed](declaration-fails-on-full-disk.md) on a disk without a free byte.
- **Tests:** In `LostNodeOnFullDisksScenarioTest`, `leaderServesAlthoughItsUncommittedEntriesExceedTheReserve` was seen to fail without the first part, and `bucketsThatShareTheReserveAllStartTheirEpochs` without either.
  `RecoveryScenarioTest.tailThatSoleSurvivorCommitsIsIntactOnlyInTheNewEpoch` and `noEntryIsIntactIfDepartedMembersReduceTheQuorum` were seen to fail without their bounds. The fix was not tried on real processes.
- **Cost:** Once a node has been declared lost, each advance of a commit index checks the members; speed was not measured. An epoch's entry takes a few bytes of the space that is kept for compaction. No format has changed.
