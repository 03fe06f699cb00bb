# A leader that could not commit kept its groups

Status: fixed.

**Found by.** An independent tester (a model) of replication.

**Symptom.** With one node's port blocked, its message connections stalled or its large packets dropped, writes to its buckets timed out for the whole fault. In two of the cases the status was healthy.

**Cause.** Liveness depended on the heartbeat connection alone. Appends use a second connection, which had no timeout, and acknowledgments use the follower's own link.

**Fix.** A heartbeat's reply reports the frames and bytes that the message connection has delivered, and whether the follower's own link works. A link without a delivered byte for 1.2 s fails, and counts as reachable again only once 16 KiB have passed. The existing quorum check then deposes the leader. A leader that cannot commit for another reason, such as its followers' full disks, stays for lookups and tiering, and the status has `writes_stalled`.

**Rejected.** A timeout per group on the commit index cannot tell a stalled link from a backlog on a shared connection. Acknowledging on the leader's connection would keep a leader that clients cannot reach. Neither was built.

**Tests.** `PartialLinkScenarioTest` and `HealthScenarioTest.leaderThatCannotCommitIsReported` failed before the fix. The reproduction passes in all three modes.

**Cost.** A few bytes per heartbeat, and a new frame type in version 3 of the peer protocol. A follower keeps its link to an idle leader open. Retransmissions that stall a message connection for 1.2 s now cause elections.
