# On full disks, a new leader with a backlog never served

Status: fixed.

**Found by** the simulator; see [full disks](../full-disks.md).

**Symptom.** A majority's disks filled during a blob outage, and the leader changed. The bucket stayed down after the outage, until a disk had more space.

**Cause.** Only a serving leader tiered. To serve, it had to commit its predecessor's entries, which could exceed the followers' reserves. Likewise, a leader whose index could not flush applied at most 256 KiB, and snapshots could use up the controller's reserve.

## The fix, and why each step is safe

One developer (a model) wrote it, and another reviewed it.

1. **An elected leader tiers before it serves.** It tiers only applied entries, which are committed, as a deposed leader or a delegated follower already may. The danger is a tail that a reduced quorum has committed and that does not continue history.
   So it tiers nothing while a lost node is a member, or while its applied epoch is below that of a configuration in its log. Without either, it would start no epoch, and would tier the same changes once it served.
   The first version checked only the committed configuration. The review added the latest one, since a leader with old metadata may not know that a node is lost. No test reaches that case.
2. **A leader adopts the commit index of a follower that is not ready,** up to the prefix that the follower has verified as equal. A restarted leader otherwise knows too little to tier. Those entries are ones that the follower itself may apply,
   and an earlier leader committed them under the usual rules. The leader ends in the state that it would have had if it had heard of that commit before its election. It counts no acknowledgments for it, still applies only what is on its disk,
   and neither serves nor changes the membership before its term's first entry commits. It adopts nothing while a lost node is a member.
3. **A replica stores its commit index after each 64 KiB of entries,** for the case that all replicas restart. Every change of term already stored it. The record follows the entries that it covers, and a group with a gap in its records is discarded, so it cannot outlive them.
4. **Without space for its index, a replica applies a long backlog to its log state only.** The index is then behind the log and not ready, as after a snapshot, and the same recovery fills it. Until then the replica answers no lookup and evaluates no write. A serving leader with a ready index never does this.
5. **The controller defers a snapshot** that does not fit its reserve, or that on a full disk replaces less than eight times its size. A longer log is always safe.

## Tests

`ExhaustedResourceScenarioTest.newLeaderFreesFullDisksAlthoughItsUncommittedEntriesExceedTheReserve` and `newLeaderServesAlthoughItsIndexCannotFlushItsBacklog` were the expected failures, and now also check every promise. The controller's step has no test of its own.

The random schedule no longer enlarges a disk. Seeds that end in 84 to 86 add a controller snapshot after every third entry. 210 new full-disk seeds and 400 consecutive ones passed. So did 20,000 seeds of `RandomizedRaftTest` with the commit index stored at every append.

The first version had frequent snapshots in all full-disk seeds, and 54001282 failed. Its cluster was healthy and all WAL was released, but one disk of 6.3 MB was too small for an idle node: frequent snapshots had grown the controller's files to 3.1 MB, which the schedule took for WAL that could be freed.
Such seeds now fill only disks with 2 MiB more. The other seeds keep their settings and sizes.

## Cost

One small WAL record per 64 KiB of a group's entries; speed was not measured. An index that was skipped needs history or a peer if the log is cut before it has space.

A disk must still hold the index, the reserves, a few segments per shard and the uncommitted entries.
