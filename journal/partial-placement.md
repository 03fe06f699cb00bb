# Most nodes store only their own placement

## Problem

Every node received, decoded and stored the placement of all buckets. With 64 buckets per node, creating the table sent 7.8 MB at 100 simulated nodes and 77 MB at 250.
At 1,000, the simulation was stopped after more than a minute; three stack samples all showed a node decoding or storing metadata. A client also fetched all of it to open the table.

Three things relied on every node having everything: routing without the controller, the status without it, and a forced recovery, which adopts the newest metadata of any reachable node.

## Options

| Option | Assessment |
|---|---|
| Only hosts store a bucket's placement, and a recovery merges their parts | Not built. A bucket whose hosts are all down would be missing from the merge, or be at an older placement. Those hosts would delete it when they return. |
| Only the controller's nodes are complete | Not built as the default. A recovery follows the loss of most of exactly those nodes. |
| A fixed number of complete nodes, spread over the racks | Built, with 16. A cluster of up to 16 nodes has no partial one. |

A partial node can still have acted on a version that no surviving complete node has. The leader therefore releases a version to partial nodes only once a majority of the complete ones has stored it, or all live ones have.
A majority of only the live ones was too few: in seed 8212092, one of four was down, two stored the version, and those two were destroyed.
That makes the case rare, not impossible, so `node remove --lost` also compares the versions, and refuses. For the same reason a node adopts a peer's list of lost nodes only together with that peer's version.

A node must also learn which buckets have left it, and the leader keeps no history of placements. Remembering each node's last removal would have been wrong for a node that got
an intermediate version from a peer. So each changed table lists the node's unchanged buckets by number, and the sender needs no state.

## Clients

Pages of buckets were considered for routing, but a page of 256 buckets names up to 768 nodes, whose addresses are most of its bytes. The client asks for single buckets instead, in batches, and for all once it has used
a sixteenth. Each route has its own version, because answers come from different nodes.

## Results

One simulated run each, on a shared machine. The earlier runs have no racks.

| Nodes | Before | After |
|---|---|---|
| 100 | 7.8 MB | |
| 250 | 77 MB | 7.5 MB, with 10 racks |
| 1,000 | Not finished | 28 MB; 34 MB with 10 racks |

Most of what remains should be the 16 complete copies. 2,000 new simulator seeds passed, two thirds of them with three or four complete nodes, which leaves partial ones in clusters of four to seven.

Seven real processes, four of them complete, passed the benchmark's final comparison with 400 buckets and a kill of node 1.

What remains per node and grows with the cluster: the list of nodes, and an array with one reference per bucket. A joining node also receives the complete metadata.
