# Runs on separate machines

The machines are VMs whose network is a user-space tunnel, and whose processors differ by up to a factor of two. A VM's limit includes its
hypervisor's work, so a one-core VM has about 0.8 cores. Each row is one run. The final figures are in [performance](../docs/reference/performance.md#a-fleet).

## Rehearsals: 6 servers of 4 cores, a tenth of the fleet's load

| Run | Result | What followed |
|---|---|---|
| 40 readers, with flush limits | 150,000 writes/s; 2.2 cores and 92 MB/s per server; write p99 100 to 500 ms per 5 s | Bytes, not packets, are the larger cost |
| The same without limits | The same CPU and latency. A reader of all columns receives 165 B per change. | 250 MB/s at the fleet's rate: zstd for streams, and readers split by bucket |
| 4 readers, with and without limits | See [the packet rate](packet-rate.md) | |

zstd took a reader of all columns to 122 B per change, and a server from 92 to 73 MB/s; the second figure compares 6 servers with 60.

The benchmark could not have run the fleet as it was: every process with clients verified the whole stream, and one thread scanned the whole table each minute.

## 60 servers of one core

Three readers, no cold ones. The rate rises every 30 s. The three seeds have two cores.

| Run | Writes/s per node | Write p99 | Worst history lag | Finding |
|---|---|---|---|---|
| 1 | 2,000 to 6,750 | 1.6 to 8.6 s | 144 s | 39 lookups timed out: the flush limit starved connections |
| 2, half the nodes without the optimizing compiler | 2,000 to 7,000 | 0.5 to 2.5 s | 101 s | The core is full at every rate: batches shrink to fill it, and the compiler takes a third of the JVM's CPU for minutes |
| 3, the build of the 750-node run | 3,000 to 7,950 | 1.9 to 2.5 s | 249 s, rising | Tiering, at a tenth of the weight, gets almost no CPU |
| 4, background threads at full weight, and a later build | 3,000 to 7,900 | 1.2 to 3.3 s | 110 s | Kept for single-core machines |

## 750 servers of one core, 812 machines

1. **The cluster did not form.** The flush limit starved the controller's replication. The seeds were restarted without it, and all 750 nodes reported within 14 s.
2. **First load: 2.25M writes/s, but p99 12 s.** It was all dispatch lag: a sender sent one batch per loop iteration, which was too few with 750 connections. The controller
   changed its leader five times in 14 s, about when the first tiered files arrived. The cause was [found later](controller-overload.md). Its snapshots encoded 50,000 placements on the
   control loop each time, and no longer do unless the placement has changed.
3. **Second load: 2.25M to 5.3M writes/s.** No request failed. From 3M/s the slowest generator machines fell behind again. Three seconds before the end, a generator's JVM
   crashed under generational Shenandoah, so the final comparison of acknowledgments and stream did not run. See [the collector](garbage-collector.md).

The history lag rose to 240 s. It was first blamed on a stuck tiering round, then on the lag monitor. Run 3 above showed the same curve on 60 nodes, with
single nodes that had tiered almost nothing, so starved tiering is the likely cause. The fix was not run on 750 nodes. Offers of files to the controller also often took
more than their 10 s timeout there.

## 60 servers of 4 cores

One run of 15 minutes and one ramp, with `shards=1`, no pinning, zstd, and flush limits of 3,000. At 1.5M writes/s, write p99 was 112 ms, lookup p99 94 ms, delivery p99 140 to 250 ms, and the
round trip's p99 15 ms. At 3M/s they were 203, 167 and 537 ms. No request failed. The dispatch lag's p99 was 2.9 ms. They also showed:

- Readers that start together with a cold JVM fell 39 s behind, and needed 85 s to catch up.
- After five minutes, the first request rates reached the controller node by node. The early ones looked like outliers, and 3,700 preferred leaders changed in 2 s. Loads
  now count only once they have settled.
- Cold readers reached 0.37M to 0.46M changes/s each, not 1.6M, with their CPU and network mostly idle. An as-of query of 10 buckets took up to 192 s, and the final scan 4 minutes; its thread was waiting
  for one range request whenever it was sampled. Uncompacted history has one small piece per bucket and round.

## 60 servers of 8 cores, with default settings

This followed [the experiments on a sixth of the fleet](packet-rate.md#second-attempt-no-setting), where such nodes had a write p99 of 61 ms and a lookup p99 of 47 ms.

- **That did not carry over: 125 and 101 ms.** The small cluster had the same connections and frames per node, but a sixth of the destinations per tunnel, which is the likely difference. Its tunnels sent 27,000 packets/s
  at a round trip of 6 ms; here they reached their limit at 22,000, and 11 ms. So the defaults on 8 cores were no faster than the earlier settings on 4. With one shard and zstd, the same machines had 89 and 54 ms.
- **The generator.** Its senders had waited for a core behind the tunnel. With real-time priority, the dispatch lag's p99 fell from 3–10 ms to 0.8 ms in the small cluster, and to 1.3 ms here. For two minutes,
  one generator machine had a steal time of two of its four cores. Delivery rose to 13 s, and the dispatch lag to 2.2 ms, which flags the run.
- **The blob store.** Its 12 machines of 3 cores sent 950 MB/s in all, much of it to each other, for erasure coding. Three commits failed with read timeouts, and the lag
  rose to 262 s in the last four minutes. A longer run would probably have exceeded the limit.
- **The ramp with defaults failed writes** from 2.5M/s: about 6,000 a second, and every reported one in one bucket, until the hot set changed. One of its leader's peers was unreachable at times. The guess was
  the limit of 2 MiB in flight per follower. [It was wrong](hot-buckets.md).
- The controller's leader was the machine that was destroyed. One election replaced it, within 3 s.

## The misses of release 0.2.0

| Miss | Bottleneck | Attacks that were tried |
|---|---|---|
| Write p99 125 ms, lookup p99 101 ms | The tunnel's packet rate. Its two threads are each 70 to 80% busy, and a bare round trip has a p99 of 46 ms. The hardware does not forbid the limits: the same bytes in few packets have 6.6 ms. | Flush limits, fixed and adaptive, at each queue: no clear gain at p99, and lookups up to 17 ms slower in the median. Writes and results that wait by the round trip: a quarter fewer packets, and lookup p99 from 116 to 85 ms with four shards; kept. Fewer shards: 110 to 61 ms for writes from four to two, which is now the default; 89 and 54 ms with one and zstd on the fleet. A lease: lookup p99 from 47 to 38 ms, but unsafe. |
| Delivery p99 180 to 260 ms | The write's latency, and then a publication every 36 ms | A flush limit for streams: 128 ms against 130. Publication every 20 ms: 123; every 10 ms: 113. One shard and zstd on the fleet: 155 against 190. |
| Cold readers at 0.55M changes/s; as-of queries of 52 s | One machine of the blob store relayed all of a reader's bytes, and fetched them twice | 32 requests in flight raised it from 0.37M, and cut queries from 192 s. [Later attacks](cold-reads.md#cold-reads-from-an-erasure-coded-store) doubled the rate on a smaller cluster. |
| Latency of a second on one-core nodes | Tunnel, hypervisor and compiler leave under half a core for requests | Flush limits, no optimizing compiler, and background threads at full weight: see the runs above. None came near the limits. |
| 750 nodes: the final comparison, and the generator above 3M/s | One thread per client serves 750 connections and 50,000 queues | None. The run was not repeated. |

## 60 servers of 4 cores, with the reworked data path

**The load was carried through the loss of a node, but the limits on latency were missed in every minute.** [The rehearsals](packet-rate.md#third-attempt-fewer-connections-and-acknowledgments) came first.

```sh
bin/lodestar bench workloads/fleet.yaml --server ... --server-cores 240 --processes 64 --keys 60000000 --override readers.0.parts=3
```

Settings were the defaults, with a heap of 8 GiB, and the data was memory-resident. Each server first filled its page cache, because a VM's first touch of a page
was 40% of the WAL threads' CPU time. The blob store was a minimal S3 server written for these runs, on 16 machines of 3 cores: one copy of each object, no fsync,
no check of signatures, and a redirect to the owner for presigned reads. So cold reads and history lag are those of a store that is no bottleneck, not those of MinIO.

The idle round trip was 3.4 ms, and 9 ms at p99. A server sent 92 MB/s in 14,000 packets/s, against 22,000 in 0.2.0, and a quarter of its cores were idle. In the first run, three servers sent these packets per second:

| Requests | Peers | Streams | Blob store | Bare acknowledgments |
|---|---|---|---|---|
| 5,300 | 3,300 to 4,400 | 1,900 | 70 | 2,100, of which 1,500 for requests |

### First run

`d7f149fd` with the changes up to `9b1a44fe`, and 60 generators. No request failed and no promise was violated, with 10 results unchecked. Write p99 was 146 ms, lookup p99 97 ms, the worst
history lag 182 s, and the slowest request 3.2 s. The generator was saturated in four minutes. It showed two faults:

- **Live streams were throttled to 64 KiB/s per reader whenever a host stalled a server,** since that makes commits late and round trips long. Throttling cannot help then, and recovery took 5 to
  55 s. `3dfef35f` and `5745286c` lift the limits in that case. In the first 11 minutes, 47 of 132 windows of 5 s had a delivery p99 above 3 s; in the second run, 5 had.
- **Cold readers shared their machines with clients.** They reached only 1.14M changes/s, and the round trip to those machines was 15 ms at the median, against 3 ms. `a149295e` separates them.

### Second run

`a43fb80a` with the changes up to `5745286c`, and 64 generators. It acknowledged 1,499,664 writes/s and 300,123 lookups/s with no failed request and no violation; 7 results outgrew the checkers' memory.
The generator was not saturated. Times are in milliseconds, and steal time is a percentage of a server's cores.

| Minute | Write p50; p99 | Lookup p50; p99 | Delivery p99 | History lag, s | Round trip p50; p99 | Steal: mean; worst | Event |
|---|---|---|---|---|---|---|---|
| 1 | 44; 126 | 20; 83 | 852 | 95 | 5.8; 36 | 5; 26 | |
| 2 | 44; 129 | 20; 84 | 594 | 113 | 5.6; 37 | 5; 27 | The controller's leader is destroyed |
| 3 | 44; 131 | 20; 87 | 565 | 76 | 5.6; 43 | 5; 23 | |
| 4 | 41; 120 | 18; 80 | 371 | 70 | 5.2; 39 | 4; 18 | |
| 5 | 40; 107 | 18; 74 | 451 | 68 | 4.9; 34 | 3; 16 | |
| 6 | 39; 103 | 17; 69 | 406 | 70 | 4.9; 31 | 3; 17 | |
| 7 | 38; 101 | 17; 66 | 414 | 66 | 4.6; 30 | 3; 21 | |
| 8 | 38; 99 | 16; 62 | 498 | 81 | 4.5; 29 | 3; 25 | |
| 9 | 39; 114 | 17; 69 | 328 | 97 | 4.3; 30 | 4; 13 | |
| 10 | 38; 109 | 16; 67 | 522 | 94 | 4.2; 26 | 4; 20 | |
| 11 | 39; 110 | 17; 71 | 487 | 88 | 4.5; 28 | 4; 22 | |
| 12 | 44; 569 | 19; 121 | 14,680 | 94 | 4.9; 39 | 5; 18 | Repair starts |
| 13 | 44; 220 | 20; 151 | 40,370 | 147 | 5.4; 50 | 5; 13 | The last index is filled, 56 s after the start |
| 14 | 44; 138 | 20; 94 | 38,273 | 157 | 5.4; 41 | 5; 11 | |
| 15 | 44; 140 | 20; 94 | 1,212 | 78 | 5.4; 40 | 5; 15 | |

| Measure | Result | Limit |
|---|---|---|
| p99 of the run: lookups; writes; delivery | **82 ms; 130 ms; 19 s** | 30; 60; 150 ms |
| Slowest request before the repair, at the loss; during it | 1.6 s; **7.5 s** | 2 s |
| History lag before the repair; after it | 113 s; **157 s** | 120 s |
| Slowest cold reader | 1.61M changes/s | The write rate |
| Slowest as-of query of 10 buckets | **35 s** | 10 s |
| Packets sent per server | **14,000/s** | 10,000 |

The other 59 nodes then took 40 s at each rate, on 20 million keys. No request failed and no promise was violated, with 56 results unchecked. The slowest cold reader stayed at 1.56M changes/s.

| Writes/s | Write p50; p99 | Lookup p50; p99 | Delivery p99 | Round trip p50; p99 | MB/s per server | Generator |
|---|---|---|---|---|---|---|
| 1,502,000 | 40; 111 | 18; 78 | 342 | 5.4; 34 | 95 | |
| 1,996,000 | 49; 138 | 26; 97 | 268 | 7.1; 43 | 119 | |
| 2,497,000 | 67; 397 | 38; 165 | 13,369 | 10; 90 | 144 | Saturated |
| 2,996,000 | 83; 1,917 | 48; 238 | 44,040 | 12; 125 | 153 | Saturated |

### What remains

- **A lookup takes two round trips, and the loaded one alone has a p99 of 26 to 50 ms.** It follows the hosts' steal time. A third fewer packets than in 0.2.0 lowered it only from 47 ms, on half the cores.
  The lookups alone are about 4,200 packets/s each way.
- **The repair is the worst phase,** also in the first run. It changed 384 groups at once, in a cluster with little idle time. Which resource delays requests and readers then was not traced.
- Shards handed over their leaders 135 times for a slow disk. In the rehearsal that happened mostly on servers with much steal time, and readers then lagged for up to 2 s.
- Readers that start with the load fall 20 to 45 s behind during the warm-up. [The benchmark caused that](large-clusters.md#readers-that-started-16-to-45-s-behind), not their cold JVM. The slow as-of queries were not traced.
- No generator was lost in these runs, so only `CoordinatorTest` covers the comparison after such a loss.

## 60 servers of 4 cores, with an index larger than memory

### The questions

One machine cannot answer these, because they depend on 60 disks, on the tunnel's packet rate, and on many small frames per node.

1. Do 60 servers carry 1.5M writes/s with an index of four times their heap and a blob store that syncs, through a loss, a repair, five new servers and a compaction? No run has had such an index.
2. What did the network thread and the send window gain? Before them, a write cost 52 µs, a server sent 16,600 packets/s, lookups took 1.5 times the network's floor, and deliveries were up to 25 s later than the slowest request.
   The targets are 32 µs, 12,500 packets/s, 1.2 times at p50 and 1.3 at p99, and 1 s.
3. Which resource ends the rate steps, with the index on disk and in memory? Nothing above 2M writes/s has held, and the target is 3M.

[The scripts](../docs/reference/fleet-benchmark.md) run the profiles `disk` and `memory`. The heap of `disk` is only 1 GiB, because the preload's time grows with the heap: four times 8 GiB would take a quarter of an hour.

### The hosts

They were far noisier than in any earlier run. The median server lost 0.4 of its 4 cores to steal time, and six to eight lost 1.5 to 2.6. The floor's lookups took 22, 27, 28 and 54 ms at p50 in four measurements, and over 500 ms at p99, where the histogram ended.
The previous run's floor had 7 to 11 ms, and 64 to 219. So **no latency here is comparable with an earlier one,** and the generator was late in every minute. The disks served 34,000 to 172,000 random reads/s at a depth of 64, with a median of 103,000.

### First attempt on disk: the preload failed

After 130 million rows at 2M rows/s, a write timed out. The preload is a closed loop, and I had just tripled its rows in flight to make it faster. All 1.8 million of them queued at the slowest node, which had inherited the buckets of a slow peer: over 30 s of its work.
The limit is back at 10,000 rows per client. The disks were 30% busy, and the CPU was the limit: 84 µs per row, with 0.24 cores idle. I had expected 4.5M rows/s.

### In memory, with default settings: the streams starved

1.5M writes/s were carried, but deliveries fell 87 s behind, and over 500 requests failed in the last 10 s, during the repair. The run was stopped before its comparison.

On 4 cores, two shards and the network thread each reserve one. Streams, WAL syncs, the compiler and the collector share the fourth, with the tunnel. On the busiest servers the stream threads ran on 0.4 cores and **waited 1.7 to 2.3 s per second for one,** while 0.5 cores were idle.
After the load, nearly all readers were still catching up, from about seven servers.

### In memory, with `shards.pinned=false`: complete and correct

No request failed, and both comparisons found no violation and left nothing unchecked. [Its tables](where-the-time-goes.md#sixty-machines-release-040) have the rest.

**Wrong guess:** the slowest delivery was again 88 s, so pinning seemed innocent and the send window guilty. But 2 s after the load, only one live reader was still receiving. Its generator had lost 2.7 cores to steal time, and its round trip from three servers was 146 to 303 ms, against a median of 5 to 12.
The other 35 were current. The report showed only the slowest reader; it now has each one, and the summary names the generator that caught up last.

**A slow node's peers were the tail.** Eight nodes at a time had handed over their buckets, each to its six peers. Those led up to 124 buckets, where an even spread gives 77. Two such peers also inherited from the lost node, and had no idle time during its repair: their writes waited up to 11 s for a round, and 24 s in the pinned run.
The controller now [plans the leaders without a node that stays slow](large-clusters.md#the-peers-of-a-slow-node). That has not run on a fleet.

Slow nodes also kept regaining buckets and losing them again: ten of them were found slow three to eight times in seven minutes, or handed over for a slow disk.

After the controller's second election, one commit failed its check of contiguous ranges, and was repeated 5 s later. Probably the new leader had read its parent just before the old one's commit was published.

### Second attempt on disk: correct, but overloaded at half the rate

It had default pinning, 750,000 writes/s, and a request timeout of 3 minutes. The preload of 400 million rows took 218 s. A server was lost and repaired, five were added, and 97 files were compacted. No request failed in those 5 minutes, and both comparisons found no violation.
But **some writes waited 153 s, and history lagged by 361 s and was rising.** A step to 1.5M reached 951,000 writes/s, and 18.8 million requests failed. [The tables](where-the-time-goes.md#sixty-machines-with-the-index-on-disk) have the figures.

- **Writes queued for their index reads,** for 6 to 12 s, at only 8,000 to 16,000 reads/s per node on disks that gave 107,000 when idle. A shard has 32 such reads in flight, so each took 4 ms or more. The shards waited for a core two thirds of the time; I did not separate that from the device's latency under load.
  The worst nodes were again mostly peers of slow ones, with 90 to 122 leaders.
- **History fell behind on every node. Wrong guess:** that tiering starved at idle priority. Its threads waited only 0.11 s per second. But a round of about 85 MB does not fit the tiering buffer of a 416 MiB budget, so tiering read the WAL.
  A bucket's entries there are tiny and scattered, and each costs a read and a decompression: 0.14 cores on the profiled node. A file makes those reads one after another, each by way of the shard. Changes of leaders also caused 558 rewrites of files.
- **The heap of 1 GiB distorts the run.** It caused that overflow, and the collector took 16 to 25 µs per write. A real node has 32 GiB. A fair run needs a larger heap and a preload of many minutes, or a `tiering.interval` that fits the buffer.

The runs cost 385 core-hours in all, of which 20 went to two mistyped options.

### The answers

1. Not at 1.5M writes/s, and not within the limits at half of that. The results stayed right through all of it.
2. A server sent 14,000 packets/s instead of 16,600; the target is 12,500. A write cost 56 µs instead of 52, of which the compiler still took 4; the target is 32. Lookups took 0.6 times the floor at p50, but the floor does not avoid slow hosts as Lodestar does, so that ratio flatters it.
   Deliveries and the slowest request missed their targets by far.
3. In memory, 2.25M writes/s held for 30 s for all but two readers' machines. At 3M no request failed, but the last ones ended 6 s late, on the peers of slow nodes. The median server still had 0.8 idle cores, and a write cost 31.5 µs. So the tail ends the steps, not the mean.
