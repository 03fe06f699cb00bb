# Where the main job's time goes

The job is sustained, so it has no finishing time. Its limit is a rate, and its phases are the stages of a request.

## 404 servers, release 0.4.0

The profile `large`, once, at commit 5c0eb2c75: 401 servers of 2 cores and three seeds of 4, 76 generators, MinIO on 20 machines, and 60 million keys in 50,000 buckets. A rack of 17 servers with the controller's leader was paused at about second 85 of 300, and its indexes were rebuilt from second 129.
No request failed, and no promise was violated. The generators were late, so the latencies are formally invalid. [What grows with the cluster](large-clusters.md#the-run-on-500-machines) traces the run's three faults, whose fixes have not run on a fleet.

**The limit** for lookups is the same traffic between servers that do no work: 23 ms at p50, and 423 ms at p99. It was measured only before the run, and Lodestar stayed below it, so it is too noisy to show the remaining gap.
The limit for the history lag is the tiering interval of 30 s. That for the repair is about 10 s, extrapolated from the run's 52 copies between peers.

| Minute | Writes/s | Write p50; p99, ms | Lookup p50; p99, ms | Delivery p99, ms | History lag, s |
|---|---|---|---|---|---|
| 1 | 1,501,672 | 46; 287 | 14; 179 | 313 | 104 |
| 2, with the loss | 1,498,305 | 45; 283 | 13; 175 | 249 | 95 |
| 3, with the repair | 1,499,974 | 66; 518 | 17; 151 | 485 | 131 |
| 4, with the repair | 1,502,656 | 59; 367 | 16; 127 | 352 | 191 |
| 5, with its end | 1,504,295 | 59; 338 | 16; 117 | 500 | 233 |

| Mean ms | Client | Network | Confirmation | Queue | Round | Fsync | Peers | Apply and reply |
|---|---|---|---|---|---|---|---|---|
| Typical lookup, minute 1 | 0.4 | 8.5 | 5.0 | | | | | |
| Slowest 1% of lookups | 52 | 308 | 23 | 4.4 | | | | 0.3 |
| Typical write, minute 1 | 23 | 16 | | 0.9 | 4.8 | 2.4 | 3.6 | 1.0 |
| Slowest 1% of writes, minute 1 | 100 | 275 | | 21 | 59 | 15 | 12 | 19 |
| Slowest 1% of writes, minute 3 | 77 | 140 | | 91 | 436 | 23 | 16 | 35 |

| A server's 2 cores: median; 90% | Before the loss | After it |
|---|---|---|
| Lodestar | 0.60; 0.69 | 0.71; 0.82 |
| With the tunnel and the kernel | 1.27; 1.38 | 1.34; 1.43 |
| Stolen | 0.16; 0.37 | 0.18; 0.31 |
| Idle | 0.53; 0.64 | 0.46; 0.58 |
| Waiting for the disk | 0.02; 0.03 | 0.01; 0.02 |
| Writes/s | 3,800; 4,155 | 3,811; 4,128 |
| Packets sent per second | 6,844; 7,391 | 6,223; 6,753 |
| MB/s sent | 4.5; 4.9 | 4.5; 4.8 |

| CPU µs per write | Shards | Compiler | WAL | Streams | Collector | Tiering | The rest | All |
|---|---|---|---|---|---|---|---|---|
| Before the loss | 94 | 23 | 20 | 12 | 5.5 | 3.3 | 7 | 165 |
| After it | 90 | 37 | 16 | 12 | 13 | 3.1 | 21 | 192 |

A write costs three times what it does on 60 servers, probably because a server sends 1.8 packets per write instead of 0.5.

| Phase, in seconds | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Joining | 8.4 | 10.2 | 16.5 | A slower machine: 0.47 cores were stolen, against 0.01 |
| Table creation, sampled every 5 s | 9.3 | 15 | 15.4 | A slower machine: 0.46 stolen, against 0.09 |
| Failover, sampled every 5 s | 8.4 | 13.2 | 13.4 | Not separable from the handovers of slow nodes. The slowest request then took 2.2 s, as without a fault. |
| Repair, from the first rebuild, on 387 machines | 109 | 138 | 156 | A slower machine: 0.49 stolen, against 0.18. It filled only 9 indexes, against 23. All mostly waited for the blob store. |
| Each server's longest wait for publication, during the load | 177 | 187 | 226 | A fault: all waited for the upload of a commit marker. |
| Readers after the load | Under 5 | Under 5 | 44.5 | The first generator, which also runs the checks. It waited, with 2.7 of 4 cores idle. |

**What stands in the way.** For requests it is the network: half of a server's computing is the tunnel's and the kernel's, and most of a slow request's time before the repair is on the wire. For history and the repair it was coordination, while the servers had half a core idle.

## Sixty machines, release 0.4.0

The profile `memory` of [the fleet scripts](../docs/reference/fleet-benchmark.md), with `shards.pinned=false`: 60 servers and 64 generators of 4 cores, MinIO with fsync on 20 machines, and 60 million keys. The controller's leader was cut off at 45 s, and repaired from 67 s.
No request failed, and no promise was violated. The hosts were very noisy and the generator late, so the latencies are formally invalid. [The other runs of that hour](fleet-runs.md#the-hosts) include two that failed.

**The limit** for lookups is the same traffic between servers that do no work: 28 ms at p50 before the run, 54 after it, and over 500 ms at p99.

| Period | Writes/s | Write p50; p99, ms | Lookup p50; p99, ms | Slowest reader's p99, s | History lag, s | CPU µs per write |
|---|---|---|---|---|---|---|
| Minute 1, with the loss | 1,499,515 | 55; 485 | 24; 358 | 56 | 108 | 56 before the loss |
| Minute 2, with the repair | 1,501,705 | 65; 5,177 | 27; 342 | 80 | 148 | 59 after it |
| 30 s at 2.25M | 2,240,264 | 76; 586 | 44; 418 | 17 | | 37 |
| 30 s at 3M | 2,968,390 | 90; 2,294 | 51; 717 | 26 | | 31.5 |

| Mean ms | Client | Network | Confirmation | Queue | Round | Fsync | Peers | Apply and reply |
|---|---|---|---|---|---|---|---|---|
| Typical lookup, minute 1 | 0.4 | 9.6 | 14 | | | | | |
| Slowest 1% of lookups | 123 | 416 | 39 | 13 | | | | 1 |
| Typical write, minute 1 | 8.8 | 19 | | 1.8 | 9.5 | 5.0 | 9.2 | 2.1 |
| Slowest 1% of writes, minute 1 | 118 | 333 | | 170 | 60 | 12 | 26 | 20 |
| Slowest 1% of writes, minute 2 | 22 | 44 | | 1,765 | 7,234 | 16 | 34 | 142 |

| A server's 4 cores: median; 90%; highest | At 1.5M, before the loss | At 3M |
|---|---|---|
| Lodestar | 1.39; 1.58; 1.80 | 1.55; 1.76; 1.89 |
| With the tunnel and the kernel | 2.50; 2.75; 2.99 | 2.75; 2.94; 3.08 |
| Stolen | 0.37; 1.89; 2.58 | 0.40; 1.39; 2.25 |
| Idle | 0.91; 1.23; 1.55 | 0.78; 1.06; 1.39 |
| Waiting for the disk | 0.05; 0.09; 0.13 | 0.03; 0.04; 0.10 |
| Thousand writes/s | 27; 33; 42 | 52; 58; 66 |
| Thousand packets sent per second | 14.0; 15.2; 16.7 | 16.1; 18.1; 19.4 |
| MB/s sent | 94; 113; 141 | 157; 172; 197 |

| CPU µs per write | Shards | Streams | Network | WAL | Compiler | Tiering | The rest | All |
|---|---|---|---|---|---|---|---|---|
| At 1.5M | 21.7 | 8.7 | 7.5 | 6.7 | 4.3 | 2.6 | 4.4 | 55.9 |
| At 3M | 13.4 | 6.6 | 4.1 | 2.3 | 1.4 | 2.4 | 1.3 | 31.5 |

Twice the load took only 12% more CPU time. So at 1.5M most of the cost is per round and per packet, not per write.

| Phase, in seconds | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Joining, from the process's start | 13.5 | 17.8 | 21.8 | A slower machine: 1.2 cores were stolen, against 0.1 |
| Table creation, sampled each second | 3.0 | 3.9 | 4.0 | The same machine, with 1.7 stolen |
| Failover | | | | Not separable from the handovers of slow nodes. The slowest request then took 2.8 s, as without a fault. |
| Repair, on 43 machines | 18.7 | 23.6 | 24.6 | More work: 40,500 writes/s against 28,500, as a peer of the lost node and of a slow one |
| Each server's longest wait for publication | 98 | 117 | 146 | It wrote two files again, because the accepted offset of one of their buckets had changed meanwhile. The cluster had 140 such rewrites, probably from the handovers. |
| Readers after the load | Under 2 | Under 2 | 44 | A slower machine: 2.7 cores were stolen, against 0.3 |

**What stands in the way.** It is the tail. The median server has idle time at 3M writes/s. The slowest lookups are the network's. The slowest writes, up to 19 s, waited on the peers of slow nodes, which led up to 124 buckets instead of 77.

## Sixty machines, with the index on disk

The profile `disk` on the same machines, at 750,000 writes/s with a request timeout of 3 minutes. A server's 20 million rows took 2.3 GB on disk, beside a heap of 1 GiB. One server was cut off at 78 s and repaired from 116 s, and five joined at about 190 s. No promise was violated.

**The limit** of the disks is about 8 million writes/s: the median one served 107,000 random reads/s, and a write with its share of lookups needed 0.8. The network's floor had a p50 of 18 and 46 ms.

| Period | Writes/s | Write p50; p99, ms | Lookup p50; p99, ms | History lag, s | CPU µs per write |
|---|---|---|---|---|---|
| Minute 1 | 747,096 | 75; 11,796 | 31; 367 | 122 | 151 |
| Minute 3, with the repair | 731,700 | 146; 34,341 | 46; 459 | 241 | 156 |
| Minute 5, with the new servers and a compaction | 729,528 | 412; 68,157 | 50; 721 | 361 | 165 |
| 45 s at 1.5M | 950,716 | 5,702; 34,865 | 52; 901 | | 124 |

In minute 1, the slowest 1% of writes spent 10.9 s in the client, 6.6 s waiting for their index read, and 1.6 s for their reply. The typical one spent 9 ms on that read.

| CPU µs per write, before the loss | Shards | WAL, with its reads | Compiler | Collector | Network | Streams | Index flushes and merges | The rest |
|---|---|---|---|---|---|---|---|---|
| | 60 | 17 | 16 | 16 | 13 | 13 | 5.7 | 10 |

The median server computed on 2.9 cores, of which 2.0 for Lodestar; 0.44 were stolen and 0.52 idle. Its disk was 42% busy with 10,600 reads/s, and it sent 11,100 packets/s.

| Phase, in seconds | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Joining | 5.5 | 7.5 | 11 | A slower machine: 1.5 cores were stolen, against 0.1 |
| Table creation | 3.3 | 3.3 | 3.4 | No tail |
| Repair from peers, on 43 machines | 36 | 64 | 73 | Not its own load or steal time, so probably its source |
| Moves after five servers joined, on 29 machines | 153 | 225 | 227 | More work: a new server, with 83 indexes against 11 |
| Each server's longest wait for publication | 298 | 411 | 453 | All were late; the last also rewrote 14 files |

**What stands in the way** is not the disks' rate. It is the 64 reads that a node's writes may have in flight, and tiering from the WAL once its buffer overflows. [The run's record](fleet-runs.md#second-attempt-on-disk-correct-but-overloaded-at-half-the-rate) has the evidence.

## Sixty machines, release 0.3.0

60 servers and 64 generators of 4 cores, and MinIO on 20 machines, with 60 million keys in memory, for 5 minutes. A server was paused for good at 90 s, and repaired from 150 s. The cluster carried 1.5M writes/s,
300,000 lookups/s and 40 readers with no failed request and no violation. The hosts were noisy and the generator late, so the latencies are formally invalid. This run preceded the request trace.

**The limit** is the same traffic between servers that do no work, measured just before and after.

| Lookups, ms | p50 | p99 |
|---|---|---|
| No work, and no proof of leadership | 3.1 to 4.3 | 34 to 136 |
| No work, with ReadIndex | 6.9 to 11.1 | 64 to 219 |
| Lodestar, by minute | 12.9 to 15.5 | 85 to 272 |

Writes took 34 ms, and 220 ms at p99.

| A server's 4 cores before the fault | Median machine | 90% | Last |
|---|---|---|---|
| Lodestar, at 52 µs a write | 1.29 | 1.43 | 1.58 |
| The network's tunnel and the kernel | 1.28 | 1.38 | 1.44 |
| Stolen by the host | 0.20 | 0.67 | 0.94 |
| Idle; waiting for the disk | 1.03; 0.05 | 1.19; 0.06 | 1.48; 0.07 |
| Packets sent per second (11,600 without work) | 16,600 | 18,000 | 20,200 |
| Its part of the repair was done after | 13 to 19 s | 25 to 29 s | 29 s |

**Why the last were last.** The lookups' tail was mostly the network's. The readers' was Lodestar's own: deliveries were up to 27 s late, and 11 of 17 sudden rises followed the throttling of live streams that the [send window](send-window.md) has since replaced.
The slowest request took 6.4 s, and was not traced.

## Three nodes, with the trace and the paused background work

20 million keys, 3 nodes of 4 cores and all checkers, for 5 minutes after 90 s of warm-up. Each column is one run, on its own VM, with under 1% stolen in every minute and no violation or failed request.
To fit the disk, `wal.retained-size` was 1 GiB, `tiering.interval` 10 s and `history.plan-lifetime` 1 min. `history.base-min-changes` was 300,000, so that bases fall into the run. No index merge did.

**The limit** is an estimated 8.7 µs of CPU time per write, summed from the costs of its packets, puts, encodings and Parquet. That is 1.4M writes/s on 12 cores, so these runs are five times slower.
The [device](device-stalls.md#what-stands-in-the-way) allows about 300,000 at today's bytes per write.

| | 255,000 writes/s | 280,000 writes/s |
|---|---|---|
| Write p99 of each minute, ms (limit 20) | **21**, 15, 15, 15, 15 | **26, 24, 30, 21**, 17 |
| Lookup p99 of each minute, ms (limit 3) | **3.1**, 2.0, 1.9, 1.7, 1.8 | **3.3, 3.2, 3.6**, 2.9, 2.4 |

A third run, at 250,000 writes/s, had a slower disk and missed the write limit in every minute, with 40 to 145 ms. Its slowest 1% of writes spent 107 of 126 ms in the leader's fsync. Its lookups met their limits.

| Mean ms at 255,000; 280,000 | Client | Network | Queue | Round | Fsync | Peers | Apply | Confirmation | Reply |
|---|---|---|---|---|---|---|---|---|---|
| Typical write | 0.7; 0.9 | 0.3; 0.4 | 0.1; 0.1 | 5.0; 5.3 | 1.1; 1.3 | 0.6; 0.8 | 0.4; 0.5 | | 0.5; 0.6 |
| Slowest 1% of writes | 2.1; 1.9 | 0.8; 1.0 | 0.3; 1.2 | 8.4; **23.3** | 4.7; 4.5 | 1.2; 1.2 | 1.0; 1.7 | | 1.6; 3.4 |
| Typical lookup | 0.15; 0.16 | 0.22; 0.26 | | | | | | 0.41; 0.49 | 0.01; 0.02 |
| Slowest 1% of lookups | 0.6; 0.7 | 1.1; 1.5 | | | | | | 1.5; **2.1** | 0.1; 0.2 |

| Threads, at 280,000 | Shards | Streams | WAL | Tiering | History | Index flushes | Compiler, collector, the rest | All |
|---|---|---|---|---|---|---|---|---|
| CPU µs per write | 16.9 | 3.4 | 2.3 | 2.2 | 1.1 | 1.0 | 1.4 | 28.3 |
| Cores waited for | 0 | 0.41 | 0.52 | 0.50 | 0.22 | 0.42 | 0.45 | 2.5 |

| A node's 4 cores, at 280,000 | Median | Last |
|---|---|---|
| Computing | 2.64 | 2.68 |
| Idle; waiting for the disk | 1.10; 0.20 | 1.13; 0.21 |
| Stolen | 0 | 0.01 |

The one disk was 59% busy at 465 MB/s. Loopback carried 1.0 GB/s in 144,000 packets/s.

**Why the last were last.** The three nodes are alike, so no machine is the tail. The six shards are 79% busy on average, and the slow writes wait for their round, not for the disk. The slow lookups wait for those same shards: in a socket,
and for a follower's confirmation. Meanwhile the six other cores are half idle, and their threads still wait 2.5 cores' worth in run queues, because their work comes in bursts. So the next steps are to take the clients' sockets and the lookups
off the shards, and to schedule bulk work in the process.

## What the changes since 0.3.0 cost

Alternating runs of 30 s at 300,000 writes/s on 4 million keys, with all files on tmpfs, at most 0.2% stolen, and the final scan and lookups off. All six met the limits. The build had the trace, deadlines, priorities, timed keys and the send window.

| | 0.3.0 | With them |
|---|---|---|
| CPU µs per write | 26.4, 22.8, 20.7 | 22.1, 23.2, 21.7 |
| Write p99, ms | 17.4, 14.1, 13.1 | 13.7, 14.4, 13.4 |
| Lookup p99, ms | 2.7, 1.9, 1.6 | 1.8, 2.1, 1.7 |
| Delivery p99, ms | 69, 63, 61 | 68, 70, 66 |

The first run was the first on its VM. The other two pairs cost 1.6% and 4.6% more, which is within 0.3.0's own range, so these runs can neither confirm nor exclude the budget of 2%. Delivery is 5 to 7 ms later in those pairs.

## Three nodes, with the network thread and the compressed WAL and index

One run of 5 minutes after 80 s of warm-up, at 320,000 writes/s on 20 million keys, with the same shortened settings as above. At most 0.12% was stolen, and there was no violation or failed request. It had compactions and bases, but no index merge.
The VM's memory had been touched before. The limit is still the estimated 1.4M writes/s, so this is 4.4 times slower.

| p99 of each minute, ms | |
|---|---|
| Writes (limit 20) | 18.9, 16.9, 18.2, 18.2, 18.2 |
| Lookups (limit 3) | 2.2, 2.4, 2.5, 2.2, 2.1 |
| Delivery (limit 100) | **168**, 82, 81, 77, 75 |

| Mean ms | Client | Network | Queue | Round | Fsync | Peers | Apply | Confirmation | Reply |
|---|---|---|---|---|---|---|---|---|---|
| Typical write | 0.5 | 0.4 | 0.4 | 4.2 | 1.0 | 1.0 | 0.4 | | 0.3 |
| Slowest 1% of writes | 0.7 | 0.8 | 1.3 | 8.1 | 8.2 | 2.0 | 1.8 | | 1.6 |
| Typical lookup | 0.15 | 0.2 | | | | | | 0.3 | |
| Slowest 1% of lookups | 0.4 | 2.0 | | | | | | 1.2 | |

| Threads | Shards | Network | Streams | Index flushes | Tiering | WAL | History | The rest | All |
|---|---|---|---|---|---|---|---|---|---|
| CPU µs per write | 12.0 | 4.9 | 2.9 | 1.9 | 1.9 | 1.6 | 0.8 | 1.3 | 27.3 |
| Cores waited for | 0.12 | 0.08 | 0.93 | 0.97 | 0.90 | 0.70 | 0.39 | 0.91 | 5.0 |

A node computed on 2.9 cores, was idle on 0.9 and waited for the disk on 0.1. The disk was 54% busy at 279 MB/s, or 873 B per write. The three nodes' shards used 1.28, 1.29 and 1.28 cores, so no machine is the tail.

**Why the last were last.** The slowest writes missed a round or waited for their fsync, whose thread shares the one unreserved core with the streams. I did not trace the first minute's deliveries; the compiler uses that core too.

**A second run missed every minute.** It had the same command, 90 s of warm-up and another VM, from which 0.25 to 1.07% was stolen. A write took 30.1 µs, and the servers used 9.7 cores.
By minute, the write p99 was 42, 27, 24, 35 and 59 ms, the lookups' 5.0, 3.3, 3.1, 4.3 and 4.0 ms, and delivery's 1,351, 113, 87, 96 and 121 ms. The slowest writes waited 26 ms for their fsync and 16 ms for their round. So 320,000 has no margin for a machine that is 10% slower.

**What stands in the way of 600,000.** That rate needs under 20 µs per write on all 12 cores, and this takes 27. Compression costs about 3 µs, and without it the device stalls. The shards' profile is flat: evaluation and applying are a third each, and mostly cache misses.
Without compression, on tmpfs and 4 million keys, unpinned nodes carried 600,000 writes/s for 20 s at 17.8 µs, with a write p99 of 71 ms and a lookup p99 of 9 ms.

## Each change of the shard by itself

Consecutive builds on one VM, one run each: 15 s after 50 s of warm-up at 300,000 writes/s on 4 million keys, on tmpfs, with at most 0.2% stolen. The first run on a VM is usually a little slower, but these followed another.
The compiler still took 2.1 to 2.8 µs. The first build already had the [cheaper streams and flushes](bulk-work.md).

| Build | Shards, µs per write | All threads | Write p50; p99, ms | Lookup p99, ms |
|---|---|---|---|---|
| Before | 12.4 | 27.7 | 7.6; 17.4 | 2.6 |
| [Entries compressed once](wal-compression.md#compressing-once) | 10.9 | 25.3 | 6.8; 14.1 | 1.9 |
| And [one cycle](shard-cycle.md) | 10.6 | 24.4 | 6.3; 12.6 | 1.9 |
| And the [disk scheduler's accounting](thread-scheduling.md#why-background-work-became-overdue-beside-idle-cores), yields, row expiry, quotas and cluster versions | 10.6 | 24.6 | 6.2; 11.4 | 1.5 |

Threads that the first change does not touch also took about 10% less in its run, so part of that step is the VM. The cycle's 0.3 µs is within the noise; its gain is latency.

## Three nodes, with the shard cycle

One run of 5 minutes after 100 s of warm-up, at 350,000 writes/s on 20 million keys, with 2 GiB of WAL retained and otherwise the shortened settings above. At most 0.05% was stolen, and there was no violation or failed request.
It had 16 compacted files and 265 bases, but no index merge. The limit is still the estimated 1.4M writes/s, so this is four times slower.

| p99 of each minute, ms | |
|---|---|
| Writes (limit 20) | 16.5, **20.4**, 16.8, **20.9**, 15.0 |
| Lookups (limit 3) | 1.5, 1.7, 1.7, 1.6, 1.6 |
| Delivery (limit 100) | 76, 74, 72, 71, 67 |

| Mean ms | Client | Network | Queue | Round | Fsync | Peers | Apply | Confirmation | Reply |
|---|---|---|---|---|---|---|---|---|---|
| Typical write | 0.5 | 0.4 | 0.4 | 3.8 | 1.0 | 0.6 | 0.5 | | 0.4 |
| Slowest 1% of writes | 0.8 | 0.7 | 1.0 | 6.7 | **12.8** | 1.4 | 1.6 | | 1.8 |
| Typical lookup | 0.15 | 0.2 | | | | | | 0.3 | |
| Slowest 1% of lookups | 0.7 | 1.1 | | | | | | 0.9 | |

| Threads | Shards | Network | Streams | Tiering | WAL | Index flushes | History | The rest | All |
|---|---|---|---|---|---|---|---|---|---|
| CPU µs per write | 10.9 | 4.7 | 2.0 | 1.9 | 1.5 | 1.4 | 1.4 | 1.3 | 25.1 |
| Cores waited for | 0.05 | 0.04 | 0.83 | 1.04 | 0.73 | 0.94 | 0.66 | 0.93 | 5.2 |

A node computed on 2.9 cores, was idle on 0.9 and waited for the disk on 0.1. The disk was 56% busy at 293 MB/s. The three nodes' shards used 1.28, 1.30 and 1.26 cores, so no machine is the tail.

**Why the last were last.** They waited for their fsync: in most periods of 5 s for 3 to 4 ms, but in four of the last 24 for 12 to 43 ms. At 340,000 writes/s with 1 GiB retained, the disk took as many bytes, two minutes missed too (26 and 27 ms), and one such wait was 141 ms.

**A run at 400,000 writes/s collapsed.** Its VM lost 2.4% in the first minute, and a write took 32 µs. It carried 328,000 writes/s, 25 million requests timed out, and it did not recover in four quiet minutes.
One node's shards used 1.74 cores against 1.5, so I suspect one saturated shard, but did not trace it. Another VM had carried 430,000 writes/s for 100 s at 22.8 µs, without bases, with a p99 of 34 ms for writes and 3.1 ms for lookups.

**What stands in the way of 600,000.** The device stalls near 300 MB/s, and that rate would write 500. It also needs under 20 µs per write, and this takes 25.
The largest item left is to encode each value once, and to keep it encoded in the log and the row cache, for an estimated 2 µs. Half of the network threads' time is in sends, on a loopback that charges them for the receiver too.

## Three nodes, release 0.4.0

Three runs of 5 minutes after 110 s of warm-up, on 20 million keys, with the settings of [the manual](../docs/reference/performance.md#the-main-job). The first two shared a VM and used ReadIndex. The third had the three-hop proof, erasure and nested types, and its VM lost 1.4 and 1.6% in the first two minutes.
None had a violation, a failed request or an index merge. The limit is still the estimated 1.4M writes/s, so the best run is 3.9 times slower.

| Writes/s | Minutes within the limits | Compacted files; bases | Shards | Network | Streams | Tiering | WAL | Index flushes | History | The rest | All, µs per write |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 360,000 | 5 | 18; 263 | 10.6 | 4.6 | 2.0 | 1.9 | 1.5 | 1.4 | 1.3 | 1.2 | 24.5 |
| 410,000 | 0 | 14; 118 | 10.6 | 4.4 | 2.1 | 1.9 | 1.3 | 1.5 | 0.7 | 1.1 | 23.6 |
| 380,000 | 0 | 15; 140 | 11.3 | 4.4 | 2.1 | 2.0 | 1.5 | 1.6 | 1.0 | 1.2 | 25.1 |

| Mean ms | Client | Network | Queue | Round | Fsync | Peers | Apply | Confirmation | Reply |
|---|---|---|---|---|---|---|---|---|---|
| Typical write at 360,000 | 0.5 | 0.4 | 0.4 | 3.9 | 1.1 | 0.6 | 0.4 | | 0.4 |
| Slowest 1% of writes at 360,000 | 0.8 | 0.8 | 1.0 | 7.0 | 8.3 | 1.3 | 1.4 | | 1.6 |
| At 380,000 | 1.2 | 1.1 | 1.9 | 12.6 | **31.5** | 3.9 | 2.7 | | 3.1 |
| At 410,000 | 1.3 | 1.8 | 1.8 | **50.1** | **23.4** | 2.1 | 2.5 | | 2.3 |
| Typical lookup at 360,000; with three hops at 380,000 | 0.15; 0.17 | 0.2; 0.2 | | | | | | 0.33; 0.10 | |
| Slowest 1% of lookups, likewise | 0.6; 1.2 | 1.3; 2.4 | | | | | | 1.0; 1.3 | |

At 360,000, the three nodes computed on 2.95, 2.96 and 2.90 cores, so no machine is the tail. A node idled on 0.9 and waited for the disk on 0.1. The disk took 296 MB/s, and 312 and 332 in the runs that missed.

**Why the last were last.** They waited for fsyncs in the device's stalls, and at 410,000 also for their round. The run at 360,000 is 3% above one that had missed two minutes by under 1 ms on another VM, so its pass shows no gain of the code.

**The finished code missed the limits at 350,000,** on a VM that lost 3.2 and 3.8% in two minutes, and under 0.7% in the others. Those three had a write p99 of 21.4, 23.6 and 23.2 ms. A write took 26.6 µs.
Streams and tiering took 8% more than at 360,000, which I take for the VM, but the shards took 13% more and the flushes 21%. No alternating runs separate the VM from the new features. Nodes unpinned themselves three times in that run.

**It met them at 320,000** in all five minutes, on a quiet VM, with 14 compacted files and 241 bases. A write took 25.5 µs: shards 11.3, network 4.5, streams 2.1, tiering 1.9, WAL 1.6, flushes 1.5, history 1.3 and the rest 1.3.
The nodes computed on 2.8, 2.7 and 2.7 cores, and the disk took 268 MB/s. The typical write took 7.3 ms; the slowest 1% waited 13.7 ms for their fsync and 5.9 ms for their round.

### Why an overloaded cluster does not recover

I had suspected that a saturated shard does extra work, for its queue or for retries. **That guess was wrong:** with all shards saturated on a busy machine, they took 9.9 µs per write, and their profile had no new function.
Two runs at 470,000 writes/s on a VM that lost 2.6 and 1.2% showed one shard at 96 to 99% of its core for the whole run, and the other five at 60 to 79%. They carried 419,000 and 393,000 writes/s, and 9 and 6 million requests timed out.
The clients' buffers fill with that shard's writes, so it sets the rate of all. Probably the host slowed that one core, on which the shard is pinned; I did not record the stolen time by core. A quiet VM carried 480,000 for 75 s, with all shards near 80%.
Moving a shard off a slow core was not built.

### Against release 0.3.0

Alternating runs of 15 s after 40 s of warm-up, at 300,000 writes/s on 4 million keys, on tmpfs, with the final scan and lookups off. The new build had the shard cycle, but not yet the three-hop proof.

| | 0.3.0 | New |
|---|---|---|
| CPU µs per write | 22.5, 22.2, 22.0 | **23.5, 29.3, 26.2**, of which the compiler took 2.9 to 4.1 |
| Write p99, ms | 13.8, 13.4, 13.8 | 11.6, 14.3, 12.3 |
| Lookup p99, ms | 1.8, 1.7, 1.8 | 1.4, 2.5, 1.5 |

So the new release takes more CPU time where the disk is no limit, since 0.3.0 compresses nothing. Its higher rate comes from writing half the bytes, and from lookups that no longer wait for the shards.

### What stands in the way

600,000 writes/s would put 490 MB/s on a disk that stalls near 300, and would need 14.7 of the 12 cores. The profile is flat. The largest item is still to keep values encoded in the log and the row cache, for an estimated 2 µs.
In `fleet-node`, the network threads take 28 µs of the 76 per write, over half of it in sends, at two packets per write. Fewer packets would need longer waits in the clients and for results.

Runs of an idle cluster, on both releases, and of `disk.yaml` exceeded my time limits in their final comparison, and left no report.
