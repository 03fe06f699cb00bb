# A connection that lost only the replies to appends stalled its buckets permanently

Status: fixed.

**Found by** the simulator's new fault `DEAD_CONNECTION`, which stops one direction of some connections without a reset (seeds 62000121 and 62000223). It was not reproduced on real processes.
A proxy that is stuck in one direction can cause it; plain packet loss also drops TCP's acknowledgments, and so soon stops the other direction.

**Symptom.** A bucket committed nothing, or a move never ended, although all nodes were reachable.

**Cause.** From a round trip of 2 ms on, the replies to appends return on the leader's message connection. Heartbeats checked only that connection's other direction.

**Fix.** A heartbeat's reply also counts the frames that were sent back. The link fails if some are pending and no byte arrives for 1.2 s.

**Test.** `PartialLinkScenarioTest.connectionsThatLoseOnlyTheRepliesAreReplaced` fails without the fix. 180 seeds with the fault pass.

**Cost.** One more field in `PEER_HEARTBEAT_REPLY`, within the unreleased version 3.
