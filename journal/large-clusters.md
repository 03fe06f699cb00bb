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

## The run on 500 machines

The questions were written for 900 servers of one core. Only 500 machines were available, so the profile `large` ran on 404 servers of two cores, at commit 5c0eb2c75. It cost 388 core-hours.
A rack of 17 servers with the controller's leader was paused at about second 85 of 300. [Where the time goes](where-the-time-goes.md#404-servers-release-040) has the tables.

| Question | Answer |
|---|---|
| Do the servers carry 1.5M writes/s through the loss of a rack with the controller's leader? | Yes, in every minute. The slowest request took 3.3 s. Servers of one core would not: the median machine computed on 1.3 cores, half of that in the tunnel and the kernel. |
| Does every check pass? | No request failed, and no promise was violated. The generators sent late, by 4 to 7 ms at p99, so the latencies are formally invalid. |
| Does history lag by less than 120 s? | Before the loss, by at most 104 s. After it, **by 233 s, and by 277 s after the load.** |
| Which ends first: the generators' packets, the controller's loop, or the commits of a 7 MB head? | None of them. The blob store's lock on the next commit marker did. A generator sent 19,000 of about 25,000 possible packets a second, and the controller's loop used at most 0.44 cores. The threads that check files and write commits used at most 0.17. |

The run showed three faults. Their fixes have failing tests in the simulator, but **none of them has run on a fleet.**

### A bucket without a leader, in the status only

The status said that one bucket had no leader, while the nodes' own metrics summed to 50,000. The health turned `unavailable` 75 s into one term of the controller and 50 s into the next, and stayed so for the rest of each.

A replica counts as leader until its shard's next cycle, but its term is Raft's current one. A report that was collected between a vote request and that cycle therefore claimed the successor's term.
If it arrived after the successor's report, it replaced that entry, and the next heartbeat withdrew it. The successor sends only changes, so it did not report again. Slow nodes and the balancer moved about 100 leaders a second, which made this rare order likely.
The logs do not name the bucket. This is the only sequence that I found which fits them.

- A report now carries the term in which the replica leads. `LeaderReportTest` reported term 2 for a leader of term 1 before.
- The controller keeps every claim until its node withdraws it, and a withdrawn claim yields to any other of a live node. So the result no longer depends on the order of arrival. Three new cases of `NodeTrackerTest` failed before.
- **A wrong guess** was that each status had caught another bucket in a handover. The health metric showed 39 consecutive samples.

### History stalled on one upload

| Seconds | HEAD requests a second, from all nodes | Commits |
|---|---|---|
| Until 85 | 50 to 80 | Regular |
| 130 to 230 | 300 to 650, mostly from rebuilds | None from 150 on |
| 230 to 390 | 900 to 1,500, mostly from the nodes' polls | `inventory` resumed at about 250, as the rebuilds ended. `orders` had none. |
| After 400 | 40 to 100 | `orders` caught up within 20 s. |

Two successive leaders of the controller each counted 23 failed upload attempts, and the one that gave up named the commit marker: "cannot write commits/000000000058: no answer in 3 attempts". Other uploads succeeded all the while.
A node finds the newest commit by requesting the name of the next marker. A distributed MinIO locks a name for each read, and grants a write only when no reader holds it. Its maintainers [call the resulting starvation expected](https://github.com/minio/minio/issues/16514).
This cause is inferred from those facts. MinIO would not start as a cluster on one machine's loopback address, so I did not reproduce the lock itself.

Every rebuild searched for the newest marker. Then the controller's leadership moved again, at second 208. A new leader quotes no tiered offsets until it has written the marker, so all 387 nodes read the blob store themselves, every few seconds. That sustained the stall after the repair.
The 45,000 buckets of `inventory` are polled only every 22 s, which let its upload through.

- **The limit on accepted ranges and the backoff were consequences.** The limit of 32 MiB holds three rounds of this cluster, and was reached 85 s after the last commit.
- **The nodes' reads now share a rate:** two a second for a table, in a cluster of any size. In `MarkerProbeTest`, 40 nodes made 831 requests for a blocked marker in 10 s, and now make at most 400. At 404 nodes the interval grows from 2.5 to 202 s. A node that cannot reach the controller keeps its WAL that much longer.
- **An empty index no longer reads history** to decide on its source; see below.
- **Not fixed:** each plan for a reader of history still searches for the newest marker, so many concurrent readers could starve it too. A listing would avoid the name, but Lodestar does not rely on complete listings.

Before the loss, the median node saw a lag of 25 to 50 s: the tiering interval of 30 s, the commit, and up to 22 s until its next poll. The highest was about twice that.

### The repair read history for tiny indexes

The 6,500 indexes had about 1,200 rows each, so they were below `index.peer-copy-rows`, and came from history. But that cost follows the number of files, not of rows: each bucket had a small range in about ten tiered files.
A rebuild took about 25 GET requests and 5 MB, with a footer to parse for each file. The blob store's traffic doubled, and the median node needed 109 s for 23 indexes. The S3 client's threads and their garbage are what tripled the groups "other" and "collector".

The 52 rebuilds whose plan timed out fell back to their peers, and took 1.1 s at the median, under the same load. A node runs four such copies at once.

- The default of `index.peer-copy-rows` is now 1,000, and an empty index compares it with the start of its hot log instead of a plan. History remains the source while the peers are busy or down. In `MarkerProbeTest`, a replaced disk now reads no data file.
- Extrapolated from those 52 copies, the repair would take about 10 s instead of 156.
- **A wrong guess** was that each rebuild read the head again. No head was published for most of that time, and the profile of a rebuilding node shows requests and footers.

### What remains

- **The cold reader reached 187,000 changes/s.** It received 52 to 69 MB/s before the loss and 12 to 45 MB/s after it, with at least one core idle, so it waited. That is about 200 bytes per change, twice the figure of 4,000 buckets. It was not profiled. The slowest history query took 82 s.
- **Leadership never settled.** Nodes were found slow 130 times, and the balancer changed hundreds of preferred leaders every few seconds, also after the load. On the controller's leader, planning took 0.2 to 0.4 cores and the collector up to 0.7, in a heap of 2 GiB. Over 1,700 heartbeats failed during the run, and were repeated.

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
