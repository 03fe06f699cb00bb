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

Those defaults missed the target of an hour: six peers need 56 minutes to send 10 TB. More copysets cost packets all the time, so the rest was gained otherwise. A load from history
is now modeled at 50 MB/s, half of what a node without lookups [reaches](index-transfer.md#who-owns-the-rate). Each row adds to the one above.

| Change | Failed nodes tried | Three indexes after |
|---|---|---|
| No share of `index.rebuild-rate` per shard | 10 | 51 to 85 min |
| Overlapping copysets exchange members, so every node has six peers | 20 | 51 to 58 min |
| The model charges a load three times its rate, for flushes and merges | All 60, with 3 and 10 racks | 53 to 67 min |
| A load is abandoned once a peer is idle | The same | 53 to 61 min |
| Two loads per node | The same | 53 to 59 min |

The margin is a minute, and rests on 500 MB/s per node, which one copy has not sustained yet.

## Space

The limits are fractions of a node's replicas, not of its volume, so that a small cluster on a large, nearly full volume still repairs and balances. Shedding ignores reservations: a restarted node's
indexes look like pending copies until they have replayed.

## What remains

- With three racks, a 61st node gets only 80 replicas, because balancing takes none from a node below the mean of all racks.
- A repair or drain that waits for space is not reported as such. New tables are placed without regard to space, and shed later.
