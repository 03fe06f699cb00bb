# What grows with the cluster

## Problem

No run on more than 60 machines was fully checked, and a run on 900 costs too much to find its faults one at a time. So I looked for costs per node, per client or per reader that grow with the number of nodes or buckets.
Everything here ran on one busy machine, so the figures are CPU times and counts.

| Experiment | Size |
|---|---|
| Real processes | 50,000 buckets on 6, 16 and 20 nodes, with CPU profiles of the nodes and the generator |
| `ControllerBenchmark`, simulated | 900 nodes, 57,600 buckets, the loss and repair of 90 nodes |
| `PlannerBenchmark` | The planners alone, for 60 to 900 nodes |

## Readers that started 16 to 45 s behind

Three fleet runs blamed a cold JVM. **The cause was in the benchmark.** Readers are compared by digests over windows of offsets, and a live reader started at the beginning of the window that held the end of the preload.
A window has a 65,536th of the run's changes, rounded up to a power of two: 8,192 to 32,768 offsets on the fleet. A bucket's preload was 15,000 rows. So each of 35 readers first replayed 27 to 60 million changes, while the load began.
With 200 buckets the same rule replays under a million, which is why no local run showed it.

Readers now start exactly at the end of the preload. The rest of that window has a digest of its own, which the verifier derives by subtraction, so every change is still compared.

## A joining node's peers

A node of a new table has six peers at any size. But a node that joined later took replicas only from nodes above the mean, and only their surplus. The surplus shrinks as the cluster grows, so the sources multiply, and each is a peer for good.

| Nodes, and new ones | Sources above the mean: peers; copies | Down to 2.5% below it (kept) | Down to 4% below it |
|---|---|---|---|
| 60 + 1 | 33; 161 | 24; 164 | 17; 219 |
| 60 + 5 | 29; 969 | 17; 1,024 | 18; 1,110 |
| 225 + 9 | 47; 1,474 | 30; 1,789 | 26; 2,165 |
| 900 + 1 | 72; 164 | 36; 168 | 31; 284 |
| 900 + 36 | 68; 5,997 | 39; 7,322 | 31; 9,017 |

Those clusters have two tables. With one, a single node among 225 had 108 peers, and now has 47. At 4%, the sources need replicas back, which costs up to 70% more copies.
A node that gives 2.5% of its replicas needs 40 sources, whatever the size. Fewer would need a cascade, in which a few nodes give much and refill from their own peers. That copies everything twice, and was not built.

## The peers of a slow node

A slow node hands its buckets to its six peers, however large the cluster is. On 60 servers with [eight slow hosts](fleet-runs.md#in-memory-with-shardspinnedfalse-complete-and-correct), some peers led 113 to 124 buckets for minutes, and were the slowest machines of the run.
The balancer did nothing, because it counted the preferred leaders, and those had not changed.

It now leaves out a node that has been slow for 20 s, until 30 s after it was last slow; the fleet's slow nodes mostly relapsed within that time. The peers then pass other buckets on, which copies nothing.
In `PlacementTest`, with 8 slow nodes among 60, the busiest leads 80 buckets where the mean is 77. In the simulator, with one slow node among 13, it leads 27 for a mean of 26.

- **The first version applied to every cluster.** With one bucket on three nodes, leadership then never returned, since any choice is balanced. A node whose peers are the whole cluster now keeps its preference.
- **A node that is down is not covered.** Each rolling restart would move leaders all over the cluster. Its peers lead a sixth more until the repair.

## A reader's frames

A node published every 5 to 40 ms, depending on its subscribers. So a reader of a whole table on 900 nodes would get 22,000 to 180,000 frames a second, while the test network carries about 25,000 packets per machine.
The pause is now at least 0.1 ms per node that a reader may use, which is the lesser of the cluster's nodes and its buckets. In `LargeClusterStreamTest`, a node among 1,000 sends 10 frames a second instead of 200.
That adds 50 ms to the mean delivery there, and nothing up to 50 nodes. A reader of a few buckets keeps the short pause, unless it shares its nodes with a wide one.

## The head of a large table

At 45,000 buckets the head is 7 MB of JSON: 3.8 MB of log summaries, 2.2 MB of base summaries, and 0.9 MB of offsets and timestamps. Each commit writes it whole. Any node that plans a read, restarts, or gets no answer from the controller decodes it.
Over a third of that time was `String.intern` of the bucket numbers, which are field names. Jackson no longer interns them.

The rest remains. Pages of buckets would make a commit's cost follow its changes, but every commit of a busy table touches all pages, so they would help only readers. After a failover of the controller, the nodes whose poll fails all read the head; that is about one in seven, by their interval of 22 s.

## The controller at 900 simulated nodes

| Phase | The leader's CPU time | Longest task |
|---|---|---|
| Creating the table | 7.0 s | |
| Tiering every bucket every 30 s | 0.18 cores | 0.3 s |
| Losing 90 nodes with the leader | 0.5 s; all nodes had reported after 2.7 s | |
| Repairing their 17,000 replicas: 98% healthy after 5 s, all after 25 s | 21 s | 5.8 s, the plan, on the planner's thread |

The buckets are nearly empty, so the repair's time is that of its coordination. Its plan compares every node for every replica: 0.8, 1.3 and 3.1 s for a 25th of 225, 450 and 900 nodes. That is quadratic, but it follows a delay of ten minutes and blocks only other edits, so it was left.

## What failed

- **20 nodes with 7,500 replicas each, on about three cores and without the optimizing compiler,** elected no leaders within 30 s. The rounds of recovery were repeated faster than they were answered. Each node had a seventh of a core for 40 times its normal replicas, so this says little about a real cluster.
- **16 nodes with one replica per bucket** loaded, and then fell behind at 3,000 writes/s, on 2.7 cores in all. The controller changed its leader 24 times. On its loop, the placement round's visit of every bucket took 13% of the time, and applying offered files 10%. A seed therefore needs cores of its own.
- **Six nodes with one replica per bucket** found [a bug that blocked a table's history](bugs/elections-before-first-commit-block-history.md). After its fix, they completed the run and its comparison with no failed request and no violation, but carried only 4,200 of 5,000 writes/s on three contended cores.

## Still linear in the nodes

- A client has a connection to every node. At 900 nodes, a client of 25,000 writes/s has 28 per second on each, so its rows share packets only with a long `writeCoalescingInterval`.
- A stream grants each node at least 512 KiB of credit, so a stalled reader of 900 nodes can buffer 450 MB.
- An idle stream gets five heartbeats a second from each node.

## The questions for 900 machines

Do 900 servers of one core carry 1.5M writes/s through the loss of a rack with the controller's leader, with every check passed and a history lag under 120 s? Which ends first: the generators' packets, the controller's loop, or the commits of a 7 MB head? The profile `large` of [the scripts](../docs/reference/fleet-benchmark.md) is that run.

## Details in release 0.4.0

### A node of 10 TB

For 200 replicas of 50 GB, give a node 32 GiB of heap and a disk of 12.8 TB. It [sheds replicas](../docs/operations/cluster.md#placement-repair-and-balancing) below
1.1 TB of free space, and balancing adds none below 1.6 TB. With three racks, a failed node's replicas go to its own rack.

The times of copies come from the real planners in a model of 60 such nodes, each of which sends and receives 500 MB/s. A load from history gets 50 MB/s, and costs three times that.
They are not measured; the rates are. Tables of release 0.2.0 may give a few nodes only four peers, whose repair takes longer.

| Event | Time | Bound by |
|---|---|---|
| A node fails: three voters | Seconds after `repair.delay` | The part of the logs that is not tiered |
| Three indexes | 53 to 59 min, whichever node fails, with 3 or 10 racks | Its six peers, and two loads from history on each receiving node |
| Draining a node | 1.4 h | Its peers, and `repair.max-moves` |
| Replacing its disk within `repair.delay` | At least 5.6 h | 500 MB/s into that node. Removing the node restores three indexes sooner. |

### Large clusters

Measured up to 750 nodes. A node replicates with [a few others](../docs/operations/cluster.md#placement-repair-and-balancing) at any cluster size, but a client connects to every
node that it uses, and a stream reader to every node. Join new nodes all at once: the controller adds them in batches.

| Part | Sizing at 25,000 writes/s per node, with 40 readers |
|---|---|
| Node | 4 to 8 cores, of which the JVM uses 1.4; it sends 75 to 95 MB/s, mostly to readers |
| Reader of all columns | 165 B per change, or 120 B with `stream.compression = zstd`. Split a reader by bucket if that exceeds its network. |
| Blob store | A cold reader takes 95 B per change. 12 MinIO machines of 3 cores served four readers at over 1.5M changes/s each, beside 140 MB/s of uploads. Give every node the endpoint of a load balancer, or [all machines' URLs](../docs/operations/history.md#the-blob-store). |
| Controller | At 750 nodes its leader used about 0.1 cores and 860 connections. Give the seeds at least 2 cores. |

A node starts and serves in one core and 4 GiB. On the test network such nodes carried 8,000 writes/s each, with a p99 of seconds and a history lag of
up to 110 s.

#### Networks with costly packets

With many nodes, a packet carries about one row. That is harmless where a packet costs 10 µs of CPU. An overlay network that runs in user space costs 50 to 250 µs, and
its round trip grows with the packet rate. Writes and their results then share packets by themselves, for up to 20 ms; lookups never wait. These settings can save more:

| Setting | When | Effect |
|---|---|---|
| `shards = 1` | Up to 50,000 writes/s per node | Half the links between nodes, and a core more for the network. [One run](packet-rate.md#third-attempt-fewer-connections-and-acknowledgments) on 10 nodes had a lookup p99 near 30 ms instead of 50. |
| `shards.pinned = false` | 4 cores, of which the network takes one | Streams and WAL syncs can use every core. On 60 such machines, readers fell behind without it. |
| `stream.compression = zstd` | Readers fill the network | A fifth fewer bytes, for more CPU |
