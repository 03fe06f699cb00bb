# Records of earlier runs

These are the full records behind figures that [the manual](../docs/reference/performance.md) has replaced or gives in short. Unless a commit is named, they are from release 0.2.0 or shortly before it.

## Latency against rate

One run of 0.2.0, with `--cores 20-31,0-19 --set history.plan-lifetime=1m --set wal.retained-size=1GiB --rate 50000 --warmup 40s --duration 200s --override interval=20s --override ramp=1`, so 20 s at each rate. It had no violation and no failed request.

![The p99 of writes, lookups and delivery against the write rate](latency-by-rate.svg)

| Writes/s | Write p50; p99, ms | Lookup p50; p99; p99.9, ms | Delivery p99, ms | Server cores used |
|---|---|---|---|---|
| 50,000 | 3.8; 9.9 | 0.5; 1.0; 1.4 | 50 | 2.9 |
| 99,000 | 6.0; 12 | 0.5; 1.2; 3.0 | 54 | 3.8 |
| 150,000 | 6.7; 13 | 0.6; 1.4; 2.0 | 57 | 4.5 |
| 200,000 | 6.9; 13 | 0.6; 1.5; 3.0 | 60 | 5.1 |
| 252,000 | 7.7; 15 | 0.7; 2.1; 3.4 | 65 | 6.3 |
| 297,000 | 20; **80** | 0.9; **3.5**; 6.4 | **132** | 7.1 |
| 348,000 | 11; **101** | 1.1; **3.9**; 7.6 | **146** | 7.9 |
| 397,000 | 68; **791** | 1.3; **21**; **50** | **1,614** | 8.3 |
| 454,000 | 80; **502** | 2.2; **17**; **38** | **2,982** | 9.5 |
| 500,000 | 148; **2,048** | 2.4; **1,958**; **3,342** | **5,145** | 9.9 |

## Where the cost goes

| Unit cost on that machine, from `HardwareBenchmark` | p50 | p99 |
|---|---|---|
| Loopback round trip | 29 µs | 115 µs |
| Write and `fdatasync` of 64 KiB | 176 µs | 304 µs |
| A dependent cache miss | 134 ns | |

The hardware alone breaks no limit. Between 100,000 and 500,000 writes/s the servers used about 2.3 cores plus 15 µs per write, which puts 600,000
writes/s at 11.4 of 12 cores (extrapolated). **The bottleneck is the shards' CPU time:** they are 70% busy at 250,000 writes/s, with cache misses and small socket sends
([unit costs and attacks](loop-slices.md)). The costs below are from one saturated run of release 0.1.0 on 2 million keys, which acknowledged 536,000 of 600,000 writes/s
on 9.9 cores. They are per write with its 0.2 lookups, summed over the three nodes.

| CPU, by thread | µs | Other | Per offered write |
|---|---|---|---|
| Shards: evaluation, replication, index, lookups, sockets | 10.4 | Read and write system calls, without socket sends and receives | 0.06 |
| Streams: encoding and 36 sends; catch-up | 3.7 | Packets; network bytes, with all readers | 0.17; 2.6 kB |
| Tiering | 1.8 | Disk writes; disk reads | 1.1 kB; 0.4 kB |
| WAL syncs and reads | 0.8 | Heap allocation | 3.8 kB |
| Index flushes and merges | 0.4 | | |
| Collector and compiler | 1.2 | | |

Socket sends are 15% of that CPU time, and compression 8%.

## Compared with earlier commits

Alternating runs with no violation, stopped before the final comparison. Latencies are the range over windows of 5 s.

Against the tag `baseline`: 200,000 writes/s on 2 million keys, 20 s after a warm-up of 40 s. The host took at most 0.3% of the CPU time. Each commit ran its own
generator, and the baseline's is slower, so part of the difference in latency is the generator's.

| Commit | Write p99, ms | Lookup p99, ms | Delivery p99, ms | Server cores used |
|---|---|---|---|---|
| `baseline` | 18–264 | 7.3–189 | 45–503 | 8.2 |
| `7b0a071` | 12–13 | 1.5 | 59–206 | 5.4 |
| `baseline` | 21–116 | 6.0–41 | 44–164 | 7.1 |
| `7b0a071` | 13 | 1.5–1.7 | 58–63 | 5.6 |
| `baseline` | 21–69 | 6.1–21 | 46–107 | 7.0 |
| `7b0a071` | 12–13 | 1.4–1.6 | 59–126 | 5.4 |

Against release 0.1.0: 250,000 writes/s on 4 million keys, 20 s after a warm-up of 50 s.

| Commit | Stolen CPU time | Write p99, ms | Lookup p99, ms | Server cores used |
|---|---|---|---|---|
| 0.1.0 | 0.1% | 14–16 | 3.6–4.5 | 6.7 |
| a737422 | 0.1% | 14–28 | 2.0–2.1; 7.5 in one window | 6.6 |
| 0.1.0 | 3.1% | 14–31 | 4.2–15 | 6.7 |
| a737422 | 10.5% | 16–140 | 3.3–19 | 6.8 |
| 0.1.0 | 0.2% | 14–16 | 3.4–6.6 | 6.6 |
| a737422 | 2.1% | 14–17 | 2.4–4.4 | 6.5 |

## 60 nodes of 8 cores

```sh
bin/lodestar bench workloads/fleet.yaml --server ... --server-cores 480 --processes 60 --keys 60000000 --override readers.0.parts=3
```

Servers and clients had default settings, and the servers an 8 GiB heap. The data was memory-resident. Lookups and history are
[checked on a sample](../docs/reference/benchmark.md#several-machines).

For 15 minutes it acknowledged **1,500,000 writes/s and 300,000 lookups/s, with 40 readers, no failed request and no violation** in 1.35 billion
writes. A server used 3.1 of its cores, 1.4 of them in the JVM, had about 290 connections, and sent 93 MB/s in 22,000 packets/s. Times are in milliseconds. The round trip
is that of a probe from every server, under this load.

| Minute | Write p50; p99 | Lookup p50; p99; p99.9 | Delivery p99 | History lag, s | Round trip p50; p99 | Event |
|---|---|---|---|---|---|---|
| 1 | 47; 119 | 26; 94; 161 | 234 | 64 | 11; 46 | |
| 2 | 47; 118 | 26; 93; 188 | 189 | 77 | 11; 47 | The controller's leader is destroyed |
| 3 | 47; 125 | 25; 102; 200 | 192 | 91 | 11; 49 | |
| 4 | 46; 122 | 25; 98; 200 | 182 | 69 | 11; 47 | |
| 5 | 45; 116 | 24; 92; 189 | 190 | 60 | 10; 45 | |
| 6 | 47; 119 | 25; 94; 175 | 187 | 66 | 11; 46 | |
| 7 | 47; 121 | 25; 95; 215 | 190 | 92 | 11; 48 | |
| 8 | 46; 123 | 25; 97; 183 | 219 | 88 | 11; 48 | |
| 9 | 46; 128 | 25; 100; 211 | 262 | 95 | 11; 48 | |
| 10 | 46; 195 | 25; 175; 885 | 8,782 | 113 | 11; 47 | A generator machine loses half its CPU to its host |
| 11 | 44; 171 | 24; 148; 639 | 13,238 | 114 | 10; 44 | The same |
| 12 | 46; 154 | 24; 133; 401 | 2,146 | 126 | 11; 50 | Repair starts |
| 13 | 46; 116 | 25; 91; 155 | 181 | 186 | 11; 47 | Commits of history time out |
| 14 | 48; 115 | 26; 89; 160 | 182 | 202 | 11; 45 | Repair starts its last move |
| 15 | 46; 110 | 25; 86; 150 | 179 | 262 | 11; 43 | |

| Measure | Result | Limit |
|---|---|---|
| Write p99; lookup p99 | 125 ms; 101 ms | 20 ms; 3 ms |
| The same against 3 × round trip p99 | Missed for the idle network, whose p99 is 6 ms. Met in 13 minutes for the loaded one, but the load's own packets cause that round trip. | Lookups: 19 ms idle; about 140 ms loaded. Writes add three fsyncs. |
| Write p99.9 in the 5 s before, of, and after the loss | 227, 1,090 and 164 ms | |
| Slowest request of the run | 4.4 s | 2 s for a silent node |
| History lag | At most 91 s around the controller's failover; 262 s and rising at the end | 300 s |
| Repair of 197 replicas, after `repair.delay` | The last move began after 100 s | |
| Each of the 4 cold readers | 0.55M to 0.68M changes/s | 1.5M/s |
| An as-of query of 10 buckets | Up to 52 s | |
| The generator's dispatch lag p99 | 1.2 to 1.6 ms, but 2.0 to 2.2 ms in minutes 10 to 12 | 2 ms, so `bench` calls the run saturated |

The remaining 59 nodes then took 20 s at each higher rate, with 6 million keys and no cold readers. **The bottleneck is the network's tunnel:** its packet rate stays the same at
every load, so its queue grows, while each shard's thread is under half busy. Two settings that save packets and bytes carry 3M writes/s.

| Writes/s, with a fifth as many lookups | 1.5M | 2.0M | 2.5M | 3.0M |
|---|---|---|---|---|
| Defaults: write p99; lookup p99, ms | See above | 300–370; 170–230 | 470–570; 330–390 | 780–2,400; 500–600 |
| Delivery p99 | | 3 to 5 s | 5 to 9 s | 10 to 17 s |
| Failed writes | | None | 0.2%, in the hottest bucket | The same |
| `shards=1`, `stream.compression=zstd`: write p99; lookup p99, ms | 89; 54 | 99; 59 | 143; 76 | 358; 140 |
| Delivery p99, ms | 155 | 2,146 | 336 | 881 |
| Round trip p99, ms | 27 | 31 | 39 | 56 |

The ramp with defaults was stopped before its final comparison. The other had no failed request and no violation; at 3.0M its generator was saturated.

## A hot bucket on 3 nodes

One bucket takes 12,600 writes/s, as the fleet's hottest did when its writes failed. Three nodes and 36 live readers share a loopback interface of 200 Mbit/s, in a
network namespace of their own. One run, on a busy machine.

```sh
ip link set lo up mtu 9000 && tc qdisc add dev lo root tbf rate 200mbit burst 64k latency 200ms   # inside unshare -n
bin/lodestar bench workloads/memory.yaml --cores-per-node 0 --jvm-option=-Xmx2g --rate 12600 --warmup 10s --duration 75s \
  --override tables.0.buckets=1 --override tables.0.keys=20000 --override tables.1.buckets=1 --override tables.1.keys=1000 \
  --override tables.1.weight=1 --override 'tables.0.history_queries=[]' --override lookups.per_write=0 --override readers.1.count=0
```

The writes kept their rate and none failed, with a p99 of 47 to 860 ms per 5 s. The [streams yielded](../docs/reference/streams.md#latency-and-memory), and fell 62 s behind. They yield
more than necessary: **the link was about 60% used.** The limit was then removed, and the readers were current within 15 s.

## 750 nodes of one core

This run predates the [changes to the controller and to tiering](controller-overload.md), and was not repeated.
812 machines in all, against 60 nodes of the same size, with the same build and 200 replicas per node. The three seeds had two cores. The workload is the fleet's with
20,000 keys per node and three live readers; that build limited socket writes to 400 a second on servers and 3,000 on clients. Each rate ran for 30 s. Neither size is within the latency limits at any
rate: the core is always full, and the round trip's p99 is 25 to 50 ms.

| Offered per node | 60 nodes: writes/s | Write p50; p99 | 750 nodes: writes/s | Write p50; p99 | Ratio per node |
|---|---|---|---|---|---|
| 3,000 | 179,000 | 0.31; 2.1 s | 2,258,000 | 0.27; 1.3 s | 101% |
| 4,000 | 241,000 | 0.31; 1.9 s | 2,961,000 | 0.30; 5.4 s | 98% |
| 6,000 | 359,000 | 0.33; 2.1 s | 4,310,000 | 0.33; 20 s | 96% |
| 8,000 | 477,000 | 0.39; 2.2 s | 5,334,000 | 0.45; 46 s | 89% |

From 4,000 per node, the p99 at 750 nodes is the generator's dispatch lag, so those rows show throughput only. No request failed, and the running checks found no violation. A
generator crashed 3 s before the end, so **the final comparison of acknowledgments and stream did not run at 750 nodes**; it passed at 60.

| Measure | 60 nodes | 750 nodes |
|---|---|---|
| CPU of the controller's leader | Not distinguishable from another seed's | About 0.1 cores in its event loop |
| Connections of a node; of the controller's leader | Not measured | About 130 to 170; 860 |
| Worst history lag | 249 s; 110 s since tiering has its full weight on one core | 240 s, before that change |
| A rack of 38 nodes is paused, at 2.25M writes/s | Not run | Write p99.9 of 2.5 to 2.7 s, with up to 1.4 s of dispatch lag; no failed request |
| Create 50,000 buckets in two tables, until all have leaders | | About 15 s |

## Control plane

Single runs on a 32-core AMD EPYC VM that other work kept busy (load average 20 to 50). Nodes were processes on that machine, started with
`lodestar cluster start`. Times include the JVM starts of `table create` and `write`.

| Measure | Result |
|---|---|
| Create 4,000 buckets on 3 nodes, and write to each | 4.3 s |
| Create 2,600 buckets on 40 nodes that share 16 cores, and write to each | 9.3 s |
| CPU of an idle node with 4,000 replicas, one and three minutes after their creation | 6.7% and 4.0% of a core. About 0.8% is scans of the replicas; the rest is heartbeats, timers and the JVM. |
| A new controller leader with a quarter of a core answers 747 stand-ins for nodes (two runs) | After 6 and 7 s |
| Replace a killed node of those 40, the controller's leader, with `repair.delay=5s` (196 nearly empty replicas) | 26 s |
| Peak resident memory of a node with one core and `-XX:MaxRAM=4g`, 1 million keys, 4,000 writes/s | 1.9 GiB |

Simulated, with 4 buckets per node and no CPU cost (`bin/test -pl lodestar-testkit -am -Dtest=ScalingTest -Dscaling.baseNodes=60
-Dscaling.nodes=1000 -DargLine=-Xmx14g`):

| Nodes | Frames per idle node and second | Replace the controller's leader, with `repair.delay=5s` |
|---|---|---|
| 60 | 75 | 8.0 s |
| 1,000 | 61 | 11.9 s |

With 64 buckets per node, all of them tiered every 30 s (`bin/test -pl lodestar-testkit -am -Dtest=ControllerBenchmark -Dscaling.nodes=1000 -Dscaling.intervals=2
-DargLine=-Xmx20g`). The nodes, the network and time are simulated. CPU time is real, on a shared machine, with compiled code and without system calls or garbage collection.
In a failover, the controller's nodes have one core each.

| | 250 nodes | 1,000 nodes |
|---|---|---|
| Metadata sent in total for the new table | 7.5 MB | 34 MB |
| CPU time of the controller's leader for it; of a [partial node](../docs/reference/formats/controller.md#complete-and-partial-nodes), with opening its replicas | 2.9 s; 50 ms | 6.3 s; 38 ms |
| The leader's cores for heartbeats, planning and tiering commits | 0.06 | 0.13, 0.14 |
| From its power loss until every node has reported to the next | 2.5, 2.6 s | 3.3, 3.7 s |
| The same with a third of the CPU speed; with a tenth of the nodes lost too | 2.6 s; 2.5 s | 2.7 s; 2.9 s |

A client's loop, on real connections to a stub over loopback, in three runs on a shared machine (`bin/test -pl lodestar-client -am -Dtest=ConnectionCountBenchmark`).
Idle connections cost nothing, but requests that are spread over many nodes share frames only as the loop gets busy:

| CPU time per lookup | 10 nodes | 1,000 nodes, 64,000 buckets |
|---|---|---|
| 10 lookups/s | 0.36 to 0.47 ms | 0.38 to 0.43 ms |
| 50,000 lookups/s | 4.1 to 5.1 µs | 19 to 20 µs; p99 32 to 38 ms |
| 200,000 lookups/s (one run, `-Dlookups.perMilli=200`) | 1.7 µs | 5.0 µs, a full core; p99 95 ms |

A node's periodic cost depends only on its own replicas. Simulated, with 8 buckets per node and `tiering.interval=3s`, it receives 161 B/s of tiered offsets
at 6 nodes and 162 B/s at 120 (`bin/test -pl lodestar-testkit -am -Dtest=TieredOffsetsTest -Dscaling.nodes=120 -DargLine=-Xmx8g`).

## Compared with Apache Fluss

Fluss 1.0-SNAPSHOT (commit 545c5539, JDK 17) and Lodestar ran in turn on the same 12 cores of a shared 32-core AMD EPYC VM, as 3 servers
with 200 buckets of 3 replicas. `lodestar bench` drove both from 8 other cores, Fluss through [an adapter](../docs/reference/benchmark.md#other-stores)
that is not in this repository. Each run follows a preload.

| Closed loop, 133 B rows, Zipf 0.99 | Fluss | Lodestar | Ratio of medians | Target |
|---|---|---|---|---|
| Lookups/s, 10 million keys | 1.04M, 1.36M, 1.06M | 4.44M, 4.29M, 5.01M | 4.2 | 2; goal 4 |
| Upserts/s, 10 million keys | 460k, 569k, 594k | 839k, 778k, 906k | **1.5** | 2; goal 4 |

```sh
bin/lodestar bench workloads/lookups.yaml --cores 12-31 --warmup 5s --duration 15s --override clients.threads=7 $SIZES --set wal.max-size=2GiB
bin/lodestar bench workloads/write-only.yaml --cores 19-30,12-18,31 --warmup 20s --duration 30s $SIZES --set wal.max-size=13GiB
# SIZES: --set tiering.interval=5s, a small wal.retained-size, and a fixed heap of 6 to 10 GiB
```

- Fluss ran with no fsync, an index on leaders only, and no tiering. Lodestar fsyncs, indexes on every replica, and tiers. Its history lag ended at 11 s in two
  upsert runs, and rose throughout the first, to 48 s.
- Other work kept the machine's other 12 cores and its disk busy during the upserts. On a quieter day, with release 0.1.0 and 5 million keys, the medians were 764k and 968k.
- Lodestar's servers used 8 to 9.5 of their 12 cores for upserts, where its shards are the limit ([attacks](main-job.md#write-only)), and 5.4 for lookups, where
  the generator was nearly saturated. The lookups are those of release 0.1.0.
- Lookups were checked against the stream. The runs were stopped before the final comparison of writes and history. The mixed load was not compared.

| Fluss | Settings |
|---|---|
| Servers | 6 GiB heap, `COMPACTED` log, minimum ISR 2, 5 ms fetch wait, 2 fetchers, 32 workers, 128 MB of block cache per bucket. ZooKeeper and the coordinator had other cores. |
| Upserts | 4 clients, `acks=all`, batches of 512 KB or 100 ms, 100,000 rows in flight each. Lodestar had the profile's 30 clients and 100 rows per request. |
| Lookups | 6 clients, batches of 2,000 or 2 ms, 16,000 in flight each |

## Client and command line

Three local nodes on a 32-core AMD EPYC VM that was shared with other heavy work (load average 34 to 135), without TLS
unless stated. Wall-clock figures are noisy; CPU times are less so. Compare only the rows of one group, which ran together.

```sh
bin/maven -Dquick -pl lodestar-cli -am test -Dtest=ClientBenchmark -Dmaven.test.redirectTestOutputToFile=false
```

Medians of three 3 s runs of a closed loop with uniform keys and 180 B rows, on 8 cores in all. CPU is per request, on the client's event
loop and on all servers together.

| Group | Shape | Upserts/s | Client; servers | Lookups/s | Client; servers |
|---|---|---|---|---|---|
| Buckets | 48 | 336,000 | 0.7 µs; 9 µs | 705,000 | 0.6 µs; 3.3 µs |
| | 400 | 317,000 | 0.8 µs; 11 µs | 854,000 | 0.6 µs; 3.0 µs |
| | 4,000 | 111,000 | 1.8 µs; 35 µs | 455,000 | 1.0 µs; 7.4 µs |
| Tables of 4 buckets | 10 | 981,000 | 0.6 µs; 5 µs | 2,574,000 | 0.3 µs; 1.4 µs |
| | 100 | 623,000 | 0.7 µs; 8 µs | 2,001,000 | 0.4 µs; 2.3 µs |
| Clients, one row per request | 200 | 40,000 | 34 µs; 85 µs | 99,000 | 24 µs; 36 µs |
| | 2,000 | 62,000 | 29 µs; 57 µs | 99,000 | 26 µs; 35 µs |
| Row size, upserts paced to 50 MB/s | 9 kB | 5,580 | 14 µs; 0.35 ms | 280,000 | 3 µs; 15 µs |
| | 90 kB | 557 | 0.11 ms; 2.5 ms | 34,000 | 27 µs; 0.10 ms |
| | 900 kB | 55 | 0.63 ms; 17 ms | 4,260 | 0.21 ms; 0.90 ms |

No cost grows faster than its shape. Two shapes stay expensive. With 4,000 buckets on three nodes, few writes share a Raft entry. With one row
per request, about half of a shard's time is in system calls.

A hot key adds at most 0.1 ms to the median of other lookups, and less at p99 than the same rate on many keys. Single lookups in the hot key's
bucket, beside a second client, in three alternating runs:

| 100,000 increments/s on | p50 | p99 |
|---|---|---|
| Nothing | 0.33, 0.28, 0.39 ms | 1.1, 0.8, 1.5 ms |
| One key | 0.32, 0.38, 0.40 ms | 1.0, 1.6, 1.9 ms |
| 5,000 keys | 0.38, 0.47, 0.48 ms | 1.8, 2.2, 2.3 ms |

| One request at a time, three runs | p50 | p99 |
|---|---|---|
| Lookup | 0.37–0.45 ms | 0.9–1.6 ms |
| Upsert | 1.0–1.1 ms | 2.6–3.9 ms |

At 1,000 writes and 1,000 lookups per second, the longest request took 325, 88 and 76 ms when a node was killed, and 1.08 to 1.10 s
when one was paused. None failed.

`bin/time-commands` prints the seconds of whole commands on four cores, one run each. About 0.6 s of each is the JVM's start.

| Shape | Rows | `write` | `get` | `get`, absent | `changes` | `scan` |
|---|---|---|---|---|---|---|
| Two integer columns | 1,000,000 | 2.4 | 2.7 | 2.3 | 1.8 | 1.9 |
| Six mixed columns | 500,000 | 3.0 | 2.8 | 1.7 | 2.5 | 2.6 |
| The same, 4,000 buckets | 500,000 | 3.7 | 3.2 | 2.0 | 2.5 | 4.8 |
| 500 columns | 10,000 | 2.8 | 2.0 | 0.9 | 1.4 | 2.0 |
| 512 KiB rows | 300 | 2.1 | 1.5 | 0.7 | 1.4 | 1.9 |
| 4 KiB keys | 20,000 | 1.5 | 1.3 | 1.2 | 1.1 | 1.5 |

## The cost of TLS

The main job at 75,000 writes/s, on 20 reserved cores of the shared VM. Every other figure on this page was measured without TLS.

```sh
bin/lodestar certs init --dir certs
bin/lodestar bench workloads/memory.yaml --cores 20-31,12-19 --keys 1000000 --rate 75000 --warmup 22s --duration 15s \
  --jvm-option=-Xms6g --jvm-option=-Xmx6g --set tiering.interval=10s --set wal.retained-size=512MiB --report report.json \
  --credentials certs/admin --set security.credentials=$PWD/certs/node
```

| Three alternating runs each, no violation | Server CPU per write | Write p99 | Lookup p99 |
|---|---|---|---|
| Without the last two options | 50.6, 59.2, 55.5 µs | 11.9, 13.8, 12.1 ms | 3.4, 4.7, 3.2 ms |
| With TLS | 63.6, 55.3, 59.4 µs | 15.4, 11.6, 13.2 ms | 6.1, 2.9, 4.4 ms |

TLS added 26%, -7%, 7% to the servers' CPU time in these pairs, 8% on average. The runs vary by more, so that is a rough figure.
Its effect on the highest rate was not measured.

## CPU time and lag

```sh
bin/lodestar bench workloads/memory.yaml --keys 4000000 --buckets 40 --rate 300000 --warmup 5s --duration 240s --set wal.retained-size=512MiB \
  --override 'readers=[{count: 4, start: history, speed: 1.05}]' --report report.json
```

One run, in which each bucket takes as many changes as in 10 minutes of the `memory` profile at 600,000 writes/s. No promise was violated. CPU time is
by thread, from `/proc`, summed over the nodes. Microbenchmarks ran on four other cores meanwhile.

| Work | CPU time per change |
|---|---|
| Tiering: compressing pages, over half of it in Zstandard | 1.57 µs |
| Tiering: joining pages into files | 0.34 µs |
| Compaction and bases | 0.61 µs |
| A cold reader: fetching and decoding; the benchmark's digests | 0.52 µs; 0.23 µs |

| Worst history lag, at 300,000 writes/s with the default tiering settings | Result | Target |
|---|---|---|
| That run | 39 s | 60 s |
| The whole reference workload on 2 million keys for 85 s, with one node killed for 50 s | 38 s | 5 min |

In the second run, write p99 reached 260 ms. Higher rates were not measured with a fault.

**Backfills** use no storage node's CPU or disk, apart from plans. Lookup p99 in four intervals of 5 s, at 200,000 writes/s on 2 million keys with no live
reader, `tiering.interval=7s` and a warm-up of 15 s:

| Alternating runs | Four backfills | None |
|---|---|---|
| 1 | 5.7–14 ms | 4.0–9.2 ms |
| 2 | 3.1–4.3 ms | 2.3–4.1 ms |
| 3 | 2.2–4.5 ms | 2.5–4.7 ms |

The difference is within the noise, but the limit of 3 ms was missed in these short runs with and without backfills. In [the main job](../docs/reference/performance.md#the-main-job)
at 100,000 writes/s, lookups beside four backfills met their limits in every minute.

## Cold reads and scans

One stream reads 15 million changes from 180 buckets of a running cluster, on 4 cores, and locates every value of both images. Three runs follow one
that includes the JIT's warm-up, which gave 3.7, 5.1 and 26 million/s. The target is 3 million/s.

```sh
taskset -c 0-3 bin/maven -Dquick -pl lodestar-cli -am test -Dtest=ColdReadBenchmark -Dmaven.test.redirectTestOutputToFile=false \
  -Dbenchmark.server=127.0.0.1:7400 -Dbenchmark.table=inventory
```

| Read | Million changes/s | CPU time per change |
|---|---|---|
| All 12 columns, by row | 6.4–7.2 | 0.52–0.59 µs |
| All 12 columns, by column | 7.6–8.9 | 0.42–0.50 µs |
| The first 4 columns, by column | 33–39 | 0.09–0.11 µs |

An as-of scan and DuckDB's window query compute the same sum from the same 12 changelog files (11.5 million changes, no base), alternately on the same 4
cores, while the 240 s run above used other cores. The first round is in brackets. The target is twice DuckDB's speed.

```sh
taskset -c 0-3 bin/maven -Dquick -pl lodestar-parquet -am test -Dtest=HistoryBenchmark -Dmaven.test.redirectTestOutputToFile=false
```

| Query | As-of scan | DuckDB | Ratio |
|---|---|---|---|
| One column, with a filter on another | 0.19–0.29 s (0.46) | 1.98–2.06 s (3.30) | 7 to 11 |
| All columns | 1.18–1.59 s (1.69) | 5.48–5.87 s (9.29) | 3.7 to 4.8 |

## Cold reads from MinIO

The fleet's blob store (12 VMs of 3 cores, erasure-coded) with **4 servers and 240 buckets**, in tiered files of the fleet's size that fit its page cache. Four readers, each alone on a VM of 4 cores,
run `ColdReadBenchmark`'s loop by column, while the store takes the fleet's 140 MB/s of uploads. Three runs of 16 s each. [The journal](cold-reads.md#cold-reads-from-an-erasure-coded-store) has each change alone.

| Measure | All 12 URLs in `blob.s3.endpoint` | One URL per node, and a request per row group, as in the fleet's run | Target |
|---|---|---|---|
| Million changes/s, mean of the readers | 1.88, 1.84, 2.05 | 0.98, 1.06, 1.03 | |
| The slowest reader | 1.56, 1.64, 1.74 | 0.92, 0.99, 0.97 | 1.5 |
| An as-of query of 10 buckets, with 280 requests | 2.6, 2.1, 2.8 s | 7.9, 7.4, 6.4 s | |
| Eight small uploads in sequence, as in a commit: p50 | 1.2, 1.4, 1.2 s | 3.4, 4.0, 4.1 s | |

The store is the bottleneck. It delivers at most 1,430 MB/s in requests of 4 MiB and 660 MB/s in requests of 1.1 MB, and the readers take about 730. The fleet's readers were slower than the third column,
so **its target is not shown to be met**.

With a proxy that never answers a tenth of the S3 requests, three nodes at 2,000 writes/s had a worst history lag of 46, 50 and 56 s in three runs of 240 s.

## Reads from a slow blob store (simulated)

An HTTP server in the same process delays each request by 20 ms, and sends 25 MB/s on it. Files have 60 buckets of 16,000 changes. Four rounds on a shared
machine, the first with the JIT's warm-up.

```sh
bin/maven -Dquick -pl lodestar-parquet -am test -Dtest='HistoryBenchmark#*Slow*' -Dmaven.test.redirectTestOutputToFile=false
```

| Read | Result |
|---|---|
| All columns of all buckets, on 4 threads | 1.7–2.6 million changes/s |
| A filtered as-of sum of 10 buckets in 120 files, on one thread | 0.54–0.90 s |

## Readers that fall behind

In the [fault runs](#stalls-during-faults) at 200,000 writes/s, 35 live readers stopped for 10 s, as in `workloads/reader-lag.yaml`. The limit for their catch-up is 15 s.
Readers that are further behind than the [stream cache](../docs/reference/streams.md#latency-and-memory) reaches are slower.

| Stolen CPU time | Current after | Write p99, ms: during the pause; during the catch-up | Lookup p99, ms |
|---|---|---|---|
| 9% | 1.5 s | 27; 33 | 6.8; 7.8 |
| 21% | 7.4 s | 140; 105 | 39; 35 |
| 28% | 3.0 s | 175; 198 | 43; 56 |
| 34% | 3.8 s | 223; 272 | 61; 63 |

**The host was too noisy to show that writes and lookups stay within their limits meanwhile.**

## Roofline

| Resource | Limit | The index needs | Bound |
|---|---|---|---|
| Random memory access, in batches (shared machine) | 90 ns for one line, 140 ns for a row; 500 ns unbatched | A slot and a record per put and per probe; 0.9 rows per put for flushes | About 1.2 µs per write, with three replicas |
| Random reads (`fio`, direct) | 132,000/s of 4 KiB, 85,000/s of 16 KiB; p99 0.1 ms for one at a time | 0.8 per write in the `disk` profile | 165,000 writes/s, with all nodes on this device |
| Sequential writes | 1.9 GB/s | 195 B per put if all rows are cached, else about 480 B | |

## All rows in memory

```sh
bin/build && bin/maven -Dquick -pl lodestar-storage -am test-compile
"$(bin/find-jdk)/bin/java" -Xms7g -Xmx7g -XX:+AlwaysPreTouch -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational -XX:+UseTransparentHugePages \
  -cp "lodestar-storage/target/test-classes:$(sed 's,^lodestar,build/current/&,' build/current/jars | paste -sd:)" \
  -Ddirectory=/var/tmp/index -Dmemory=5500MiB -Dseconds=45,45 io.lodestar.storage.index.IndexBenchmark
```

This is one shard's share of the `memory` profile, without the rest of the server: 10 million keys, 300,000 puts/s and 160,000 probes/s. The properties
`keys`, `puts`, `reads`, `buckets` and `direct` change that.

| Two runs | Result |
|---|---|
| Put: event loop; flush | 0.57–0.59 µs; 0.26–0.27 µs |
| Probe | 0.35–0.36 µs |
| Per write: three puts and 1.2 probes | 2.9–3.0 µs |
| A step of 64 puts on the event loop: p99.99; maximum | 0.2 ms; 2.7 ms |

In a third run, other benchmarks saturated the device, and flushes limited the puts to 259,000/s.

## The `disk` profile

```sh
bin/lodestar bench workloads/disk.yaml --keys 56000000 --rate 55000 --warmup 150s --duration 300s --cores 0-30 \
  --set history.plan-lifetime=1m --set wal.retained-size=1GiB --set tiering.interval=10s --override cluster.check_free_space=false
```

This is the full size: 12.1 GiB of index and 3 GiB of memory per node. It needs 75 GB of disk. The three nodes and the blob store share one device, whose
rate of random reads differed between machines, from 108,000 to 166,000/s. The target is 120,000 writes/s, or 60% of the bound, which is 81,000 to 120,000 on
those devices. **It is missed.** [The journal](index-latency.md) has the attacks.

Single runs of 5 minutes, with a shorter tiering interval, plan lifetime and retained WAL than the defaults, no violation and no failed request. The
second row is a sixth minute of the first run, and the third is from another machine. Ranges are over the minutes. The device's p99 is that of `fio` reading one block at a
time beside the load, so the hardware alone breaks no limit.

| Writes/s | Write p99 | Lookup p99 | Lookup p99.9 | Delivery p99 | Device: reads/s; p99 | Server cores used |
|---|---|---|---|---|---|---|
| 55,100 | 15–18 ms | 2.0–2.3 ms | 3.8–4.7 ms | 54–55 ms | 47,000; 0.8–1.0 ms | 4.7 |
| 67,800 | 17 ms | 2.2 ms | 4.4 ms | 56 ms | 58,000; 1.0 ms | 5.0 |
| 82,000 | **23–274 ms** | 2.8–**5.8** ms, above the limit in three minutes | 5.2–9.5 ms | 62–**307** ms | 69,000; 1.4–2.6 ms | 6.4 |

The preload leaves merges that run at full speed, and exceed the limits, for one to two minutes. It also leaves new bases, so these runs have fewer merges
into a base than a long one would.

## One replica of 50 GB

```sh
bin/maven -Dquick -pl lodestar-cli -am test -Dtest=LargeReplicaBenchmark -Dsurefire.failIfNoSpecifiedTests=false \
  -Dmaven.test.redirectTestOutputToFile=false -Dseconds=20 \
  "-DargLine=-Xmx8g -Xms8g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseShenandoahGC --enable-native-access=ALL-UNNAMED"
```

One node with 4 cores, a 4 GiB heap and direct I/O held 225 million rows (51.3 GB) under 10,000 lookups/s and 5,000 writes/s. The figures
are from three starts in one run, whose server had its compiler threads at a lower priority than the default.

| Measure | Result | Target |
|---|---|---|
| From the process's start to the first lookup: after the load; after SIGKILL under load | 1.9 s; 2.4 and 3.6 s | 30 s, goal 5 s |
| Lookup p99, 20 to 40 s after the start | 1.9, 1.4, 1.3 ms | 3 ms |
| Lookup p99.9, likewise | 5.2, 3.8, 3.4 ms | 20 ms |
| Lookup p99; p99.9 in the first 20 s, with no other replica to take the load | **54, 4.4, 4.7 ms**; **103**, **22**, 18 ms | |
| Peak resident memory | 4.4 GiB | 8 GiB |

## Stalls during faults

The reference workload at 200,000 writes/s, on 3 nodes of 4 cores with 4 million keys and heaps of 8 GiB, on one 32-core VM. A stall is the latency of the slowest request,
or of the slowest delivery to any of 36 readers. No request failed and no promise was violated. [The journal](fault-latency.md) has each run's settings.

| Fault; each trial | Writes and lookups, s | Readers, s | Required |
|---|---|---|---|
| SIGKILL | 0.15, 0.19, 0.30 | 0.22, 0.25, **0.38** | 0.3 s |
| SIGKILL, with 5% and 16% of the CPU time stolen | **0.32, 0.38** | **0.52, 0.49** | |
| SIGSTOP | 1.13, 1.18, 1.29 | 1.31, 1.39, 1.39 | 1.5 s |

Linux frees a killed process's memory before it closes its sockets, which was 0.09 to 0.16 s of these stalls, and grows with the heap.
In release 0.2.0, at 20,000 writes/s, 40 graceful stops failed no request and stalled for at most 0.37 s.

These figures need two healthy survivors, since a write needs two fsyncs. A second kill at the
moment when the first victim has reopened its storage stalled requests until that node had its log: 1.3 to 1.6 s in four trials ([journal](failover.md)).

| Fault, in release 0.2.0 on an 8-core VM; one run each | Result |
|---|---|
| A wiped node, 10 million rows (2 GB), at 20,000 writes/s; three times | From peers 9.6 to 11.0 s (180 to 200 MB/s), from history 13.8 to 14.1 s (140 MB/s), after the node's start. Write p99 at most 124 ms. |
| 1.4 million writes/s offered for 90 s to one-core nodes that sustain 141,000 | 139,000/s served, the rest held back by the clients; no election. Another client's write p99 was 1.3 to 3.3 s, and 11 ms again 10 s afterwards. |
| One node's volume full for 80 s, at 5,000 writes/s | It handed over, with write p99 under 10 ms, and led again once space was freed. |
| One node's block device fails writes with EIO, under the same load | The process stopped at its next fsync, 15 ms later; write p99 was 0.23 s in that period. Restarted on the repaired device, it was ready in 4 s and led again. |

## A node that is down for a minute

One such run with a short plan lifetime, heaps of 10 GiB and the blob store in memory. From 5 s after the kill until 80 s after the restart, 18 of 27 windows of 5 s count;
in the others the host stole over 2% of the CPU time. **14 of the 18 met every limit.** Delivery p99 was at most 82 ms in all 27.

| Windows that count | Write p99, ms | Lookup p99, ms |
|---|---|---|
| 5 with the node down | 15 to 18 | 1.4 to 2.7; a p99.9 of **39** in the first |
| 3 from 5 to 20 s after the restart | 19.5 to **21** | **3.4 to 3.8** |
| 10 later ones | 14 to 18 | 1.6 to 2.7 |

In two further runs, no window counted.

## Steps in the load

One shard, alone on a 32-core VM. One run each, as `bin/lodestar bench workloads/FILE`, the last two with `--duration 76s`. The limit is 100 ms.

| File | Step | Steps | Slowest request, ms | With all three runs at once on one disk, and 3 to 5% of the CPU time stolen |
|---|---|---|---|---|
| `rate-step.yaml` | 4,000 to 32,000 writes/s | 3 | 30 | **166** |
| `row-size-step.yaml` | Rows of 1 kB to 16 kB | 2 | 23 | **1,597** |
| `key-step.yaml` | Few cached keys to uniform keys | 2 | 28 | **495** |

## HTTP, Flink and import

Three local nodes with 4 GiB heaps and no TLS, on a shared 32-core AMD EPYC VM, with reserved cores unless noted. Each row gives three runs.

**HTTP**, with nodes and clients on 8 cores: 20,000 writes/s of 180 B rows, and 6,000 lookups/s of skewed keys that alternate between the
Java client and HTTP. Run `bin/maven -Dquick -pl lodestar-cli -am test -Dtest=HttpBenchmark -Dmaven.test.redirectTestOutputToFile=false`.

| Measure | Java client | HTTP | Added | Target |
|---|---|---|---|---|
| Lookup p50 | 1.15, 0.93, 1.02 ms | 1.65, 1.40, 1.52 ms | 0.5 ms | |
| Lookup p99 | 5.10, 4.74, 4.97 ms | 6.21, 5.29, 6.02 ms | **1.11**, 0.55, **1.05** ms | 1 ms |
| One stream, changes/s | 0.98M, 1.02M, 1.07M | 236k, 251k, 255k | | |

The cores were not reserved, and the load average was about 35. Over nine runs, the added p99 was 0.55 to **1.47** ms, and missed the target
in five ([journal](http-connections.md#the-cost-of-netty)).

**Flink**, on 20 cores: one subtask with object reuse against one client thread, on 2 million rows of about 160 B. Half of the changes are
updates. Flink's times include the job's start. Run the same command with `-pl lodestar-flink -Dtest=FlinkBenchmark`.

| Per second | Java client | Flink | Target |
|---|---|---|---|
| Changelog source | 5.4M, 4.6M, 5.4M | 1.75M, 1.45M, 2.03M | 1M |
| Bounded source (two runs) | 1.00M, 869k | 639k, 668k | |
| Sink | 738k, 719k, 754k | 513k, 517k, 590k | |
| Lookup join with `lookup.async`, 2,000 in flight | 521k, 631k, 508k | 152k, 159k, 148k | |

In a later run, on 32 cores with a load average near 30, the default synchronous lookup join made 2,461, 2,120 and 2,005 lookups per second (50,000 rows),
and the asynchronous one 199k, 159k and 165k.

**Import** of 3 million rows with 8 columns, JVM start included: `bin/time-import`. The command's heap is limited to 1 GiB.

| Format | Rows per second | Target |
|---|---|---|
| CSV | **259k, 240k, 273k** | 300k |
| JSON Lines | 377k, 515k, 374k | 300k |
| Parquet | 525k, 559k, 536k | 300k |

The cores were not reserved, and the load average was 14 to 32. CSV misses its target, and gave **213k to 219k** in three later runs. The file
is searched for its dialect and its decimal separator, unless `--dialect` and `--decimal-separator` name them ([journal](ambiguous-input.md#import-throughput)).

## The main job in release 0.3.0

Ten minutes each, with `wal.retained-size=2GiB`. They included compactions but no base, and only the second an index merge. Neither had a violation or a failed request. History lag was at most 42 s, and a write put 1,710 to 1,770 B on the disk.

| Writes/s | Stolen | Minutes that count; of those, within the limits | Write p99, ms | Lookup p99; p99.9, ms | Delivery p99, ms | Server cores used |
|---|---|---|---|---|---|---|
| 250,000 | 0.8% | 9; 8 | 16 | 2.8; 6.2 | 61 | 5.8 |
| 250,000 | 3.4% | 2; 1 | 23 | 5.1; 9.9 | 68 | 6.3 |
