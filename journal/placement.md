# Placement by copysets, balanced per table

## Problem

Each peer costs a node heartbeats and smaller frames, so the peer count must not grow with the cluster. But a failed node's leaders should spread
over several peers, racks must be respected, and the load must be even.

## Options

- **A ring with fixed offsets.** Regular and simple, but it breaks with unequal racks, and changes for every node that joins. Not built.
- **Greedy copysets.** Reuse the replica sets of existing tables, and add sets until each node is in three. Chosen: six peers per node at 60 and at
  1,000 nodes, with replica counts within 3% of the mean.
- **Counts only.** The first version. A table's buckets are hash partitions, so equal counts give equal size and load, and counts do not oscillate. It
  does not help with a skewed bucket key, or with many tables that have fewer buckets than there are nodes.
- **A second balancer that swaps heavy and light buckets.** Two objectives can undo each other's moves for ever. Not built.
- **Coarse weights in the one balancer.** Chosen. A bucket weighs 1 in its table below three times the median, so an even table behaves as with counts. Tables
  are weighed against each other by their medians. Replicas follow row counts, and leaders the lowest request rate of five minutes: the reference
  workload's hottest key has nine times a bucket's load, but only for a minute. In `PlacementTest`, the fullest node goes from over 3 times the mean to
  under 1.25 with 96 one-bucket tables, and the busiest leader from over 2.5 to under 1.25 without a copy. Skewed buckets were not run on real nodes.

## Measurements

From the planners alone (`PlacementTest`), with moves that complete at once. "Peers" is the highest count of any node.

| Change | Case | Before | After |
|---|---|---|---|
| Repair fills a few nodes up to the tolerance, not many up to the mean | One of 1,000 nodes fails | 38 peers | 12 |
| | One of 60 fails | 22 peers, 197 copies | 16 peers, 279 copies |
| Balancing takes only from nodes above the mean | 3 nodes grow to 4 | 49 copies | 36, the minimum |
| Candidate moves are listed once per target, not once per move | 30 nodes grow to 60, 4,000 buckets | 22 s of planning in all, 18 peers | 7 s, 25 peers |
| A throttled move waits for an existing peer, and does not take a new one | 30 nodes grow to 60 | 25 peers (4,000 buckets) | 14 (2,000 buckets) |

## What went wrong

Choosing each bucket's least loaded copyset gave even replica counts, which was all that the tests checked. On 40 processes, killing a node raised a
neighbor from 65 to 100 leaders: a leader had settled on one of its three sets. A penalty for reusing a set spreads them: at 60 nodes, 344 of 352 pairs of
leader and follower share 18 to 26 of the leader's 67 buckets. The other 8 share about 45, because the last sets to be formed overlapped; they now exchange members with earlier ones. Varying the order
of the followers gained nothing, since elections rank successors by the group id.

## Details in release 0.4.0

### Placement, repair and balancing

The controller spreads each table evenly over the nodes, then the total. Replicas are weighted by their bytes on disk, and leaders by the request
rate that they have sustained for five minutes. A bucket counts as more than one only at three times its table's median, so an even table never
moves because of noise. Each node shares its buckets with about six others, at any cluster size, and repairs add a few. A node that joins later takes a few replicas from each of many nodes, and so has 20 to 50 peers.

| Event | Reaction |
|---|---|
| A node stops or fails | Its buckets elect other leaders, without the controller. |
| It stays down for `repair.delay` | Its replicas, the controller's included, are rebuilt on other nodes, if there is a spare one. It stays a member until it is removed. The controller logs the downtime, so the delay continues across its elections and rolling restarts. It starts anew when the node returns, or when all of the controller's nodes restart at once. |
| A node returns | It gets its leaders back once it has been ready for `balance.leader-delay`; under load, gradually over `balance.leader-ramp`. |
| Replicas share a rack, and another rack has a live node with disk space | One of them moves there, also if they are the controller's or `balance.enabled` is off. |
| A node joins, or returns after a repair | Replicas move to it until each table's counts per node are within 5%, or within one. |

All buckets of a failed node [regain their voters](../docs/operations/cluster.md#rebuilding-an-index) at once, and their indexes follow. A drain or balancing moves at most
`repair.max-moves` of a node's buckets at a time, and removes each old replica only once the new index is complete.

A node keeps free 1 GiB, twice its largest replica for merges, and a percentage of all its replicas. Each copy reserves 125% of its bucket until it is complete.

| Percentage | Rule |
|---|---|
| 5% | A repair or a drain must leave this much. If no node has room, it waits: add a node or disk space. |
| 10% | A node with less sheds its largest replicas, unless `balance.enabled` is off or a bucket would span fewer racks. |
| 15% and another GiB | Balancing and shedding must leave this much. |

Without a controller majority, writes, lookups, streams, failover and restarts continue. Tables cannot change, nothing is repaired, and no
history is published, so the WAL grows as in a blob outage.
