# After `node remove --lost`, a full follower keeps its buckets down

Status: open, for uncommitted entries that exceed the follower's reserve. The case without them is fixed.

- **Found by** an independent tester (a model) of full disks.
- **Symptom:** A follower's disk filled during a blob outage, and the third node was declared lost. After the outage, writes and lookups failed and nothing was tiered, until the disk had more space. No data was lost.
- **Cause:** No replica tiers or cuts its log before the new epoch has started. The epoch's entry is a command of the current term, which a full follower dropped, and the quorum was both survivors.
- **Fix:** That entry may use the WAL's reserve, like those of earlier terms. It costs a few bytes of the reserve per bucket.
- **Still open:** If the leader's uncommitted entries exceed the reserve, the epoch's entry never reaches the follower. Tiering before the epoch would free the space, but [can publish a tail that does not continue history](bug-full-disks-block-new-leader.md); it was not attempted.
- **Unfinished attempt:** A replica can keep its commit index from before it knew of a lost member, store that one, and tier and cut up to it. Only the Raft part was written and tested. Cutting wherever the log equals history is unsafe, by reading: `HistoryGuard` skips later comparisons once a log has extended history.
- **Related:** [The declaration itself failed](bug-declaration-fails-on-full-disk.md) on a disk without a free byte.
- **Test:** `LostNodeOnFullDisksScenarioTest.fullFollowerTakesTheEntryOfTheEpoch`. `leaderServesAlthoughItsUncommittedEntriesExceedTheReserve` is expected to fail.
