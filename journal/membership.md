# Voters without an index, and placement by bytes

## Problem

A learner was promoted only once its index was complete, and at most 24 copies ran at once. With replicas of 50 GB, a model gave a lost node's buckets
two voters for up to 6 hours. The planner knew no sizes, so a node with 1 GiB free could be given eight such replicas.

## Membership

`85a16574` replaces a follower's ready flag with four levels. Quorums, single-node changes and the recovery round are unchanged.

| Option | Result |
|---|---|
| Promote every learner that has the log | Not built. A planned move would have four voters for its whole copy, two of them in one rack, whose loss would stop the bucket. |
| Promote from the log only while a voter is missing | Chosen. Simulated with 200 empty replicas on each of 9 nodes: three voters 2.3 s after `repair.delay`. |
| End a move once the voters match | Not built. A restart of the old node would then delete its index before the new one exists. |
| Always remove a silent surplus voter after a second | A rolling restart during a drain of three nodes could remove every index. The last one now gets 20 s. |

Repairing everything at once makes a node that returns a minute late cost 10 TB of copies, and as much again for balancing. So it takes back the replicas that are still being copied.

## Repair time

Modeled by `CopyModel`: 60 nodes of 10 TB at 500 MB/s, over four failed nodes each with 3 and with 10 racks. The rows differ in one constant each.

| Copysets per node | From history, per node | Three indexes after | Most peers, before and after |
|---|---|---|---|
| 3 (default) | 32 MiB/s (default) | 55 to 88 min | 6; 12 to 19 |
| 4 | 32 MiB/s | 52 to 78 min | 8; 12 to 18 |
| 6 | 32 MiB/s | 33 to 65 min | 12; 15 to 21 |
| 3 | 256 MiB/s | 30 to 36 min | 6; 12 to 19 |

The defaults miss the target of an hour: six peers need 56 minutes to send 10 TB, and the slowest node is the one whose copysets overlap. More copysets cost
packets all the time. The better change is to let the one load from history use the node's whole `index.rebuild-rate`, not one shard's eighth. It is not made, because neither
one shard's insertion rate nor its lookups at that rate are measured.

## Space

The limits are fractions of a node's replicas, not of its volume, so that a small cluster on a large, nearly full volume still repairs and balances. Shedding ignores reservations: a restarted node's
indexes look like pending copies until they have replayed.

## What remains

- With three racks, a 61st node gets only 80 replicas, because balancing takes none from a node below the mean of all racks.
- A repair or drain that waits for space is not reported as such. New tables are placed without regard to space, and shed later.
