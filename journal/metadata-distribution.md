# Metadata reaches nodes as deltas on their heartbeats

## Problem

A node must open its buckets and answer routing after a restart without a controller majority. At 1,000 nodes, neither elections nor
clients may load the controller.

## Options

- **Current leaders in the metadata.** Every election would be a controller entry and a broadcast, and routing would go stale exactly when
  the controller is down. Rejected. Routing names only the preferred leader; a refusal names the real one. Leaders are reported to the
  controller's leader as unreplicated state, for status and for finishing moves.
- **A log of changes, from which nodes catch up.** It needs retention and a second path for nodes behind it. Rejected. Each node, table and
  bucket carries the version of its last change instead, so one function serves any base version, the disk cache and the snapshot.
- **Commands that hold the request,** with every replica running the planner. Any change to the planner would make replicas of different releases
  diverge. Rejected. The leader plans on a separate thread and commits the resulting delta, conditional on its base version.
- **The controller on shard 0.** Encoding the metadata of 64,000 buckets takes 90 to 430 ms, which lookups would wait for. It has its own
  WAL and replica host on the control loop.
- **Plain JSON or a binary format for deltas.** Gzipped JSON is 550 kB for 64,000 buckets, under 9 B each, with no codec to maintain.

## Large changes travelled down a tree

Commit `49be686d` replaced this with [partial placement](partial-placement.md).

At first the controller sent every change to every node itself: 550 MB from one node for a table of 64,000 buckets on 1,000 nodes, about twice.

- **Each node holds only its own placement.** The only option whose total does not grow with nodes × buckets. But routing must come from any node,
  also without a controller majority, so it would need a second protocol that gathers it from other nodes. Not built.
- **A fixed tree by node id.** A parent may be dead, or at another base version and then has to encode anew. Not built.
- **A tree in the order of the requests for one delta.** Chosen: every parent has just asked for the same bytes, and forwards them before it decodes
  them. No node sends more than 8 copies, unless a referral fails.

Each join was also a change that woke every heartbeat. Joins now share a change, and a node's heartbeats are at least 1 ms per node apart.
On 750 machines, 747 nodes joined in 40 metadata versions; the three changes were not measured separately. Tables of 45,000 and 5,000 buckets both had
their leaders about 15 s after the first was committed, and the leader sent 1 to 2 MB/s meanwhile.

## What went wrong

- A node looked for the leader by trying the controller's nodes in turn. With two of three silent, that took two timeouts, longer than the new leader
  waits before it counts a node as down; in the simulator, creating a table then failed with "the cluster has 2" of 4 running nodes. Nodes now ask
  all replicas at once.
- The old and the new leader of a bucket report separately. On 40 processes, each transfer briefly showed the bucket as unavailable, once with the
  advice to declare a node lost. A former leader now counts for 1.5 intervals more, and a node is named only if the group lacks a current majority.
- A new bucket elects a leader only once all of its replicas answer, and a dead node counts as live for three intervals. So creating a table first
  releases the held heartbeats, and uses only the nodes that send the next one.

## Bootstrap

A node's address is its identity, so a node with a new disk needs neither an id in its settings nor a controller majority: any seed's copy of the
metadata names it. A cluster is created only when every seed says that it belongs to none. With a single seed that protects nothing; a marker in the blob
store would, but it would also block the new cluster that a restore needs.

## Details in release 0.4.0

### The nodes' heartbeats

Each node keeps one `controller.heartbeat` call outstanding. It carries the node's metadata version and the changes to the set of buckets that it leads, at most 50,000 at a time.
The leader answers as soon as it has a delta, or else after the interval: 1 s, and 2 ms per node above 500 nodes. A node counts as down after three
intervals. Two heartbeats of a partial node are at least 1 ms per node apart. While no leader answers, a node exchanges metadata with a random other node instead, and a complete node also every 2 s with each replica of the controller.
A complete report, as to a new leader, is answered at once, and its timeout grows by 10 ms per node.

If no controller node answers a ping within a fifth of the interval, the node repeats it through one member after another, with `controller.relay`.
All its calls to the leader then take that route, until a direct ping succeeds.

A report's `service` lists the led buckets that refuse writes or are not ready, and the tables whose history is overdue.
Each led bucket's report has its `dropPhase`, whether it is `serving`, and its `rowCount` and `requestsPerSecond` (-1 until known), which are sent again after a change of 25%.
