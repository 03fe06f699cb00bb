# Benchmarks of single components

[Performance](../docs/reference/performance.md) has the figures of whole clusters. These are the latest runs of the narrower benchmarks, each with its method. They ran on a 32-core AMD EPYC VM with one virtio disk, without TLS.
"Shared" means that other work ran on it. Misses are in bold. A dagger (†) marks a figure from release 0.2.0 or earlier that was not measured again.

## Stalls during faults, before the network thread

`workloads/node-loss.yaml`: the main job at 200,000 writes/s, with a node killed and restarted 60 s later. A stall is the latency of the slowest request, or of the slowest delivery to any of 36 readers.
No request failed and no promise was violated. [The journal](fault-latency.md) has each run's settings.

| Fault; three trials | Writes and lookups, s | Readers, s | Required |
|---|---|---|---|
| SIGKILL, with `--warmup 45s --duration 170s`; 0.1%, 0.6% and 5% stolen | 0.17, 0.29, **0.35** | 0.29, **0.37, 0.40** | 0.3 s |
| SIGSTOP, on 4 million keys | 1.13, 1.18, 1.29 | 1.31, 1.39, 1.39 | 1.5 s |

Outside the 5 s after the kill, **21 and 9 of 33 windows** of 5 s met every limit in the first two trials; the third was too noisy to count. In both, the worst after the restart came 20 to 30 s after it began, with a write p99 of **160 ms**
and a lookup p99 of **4.3 and 6.0 ms**. A further trial on a slower VM, with 0.1% stolen, stalled requests for **0.37 s** and readers for **0.66 s**, and its write p99 stayed between **20 and 42 ms** from the kill on.

Linux frees a killed process's memory before it closes its sockets, which is 0.1 to 0.2 s of a stall, and grows with the heap. These figures need two healthy survivors: a second kill while the first
victim fetched its log stalled requests for 1.3 to 1.6 s †. In 40 graceful stops, no request failed, and the longest stall was 0.37 s †.

## Readers that fall behind

At 200,000 writes/s, 35 live readers stopped for 10 s, as in `workloads/reader-lag.yaml`. They must be current within 15 s, while requests stay within their limits.
Readers that are further behind than the [stream cache](../docs/reference/streams.md#latency-and-memory) reaches are slower.

| One trial each | Current after | Meanwhile: write p99; lookup p99; p99.9, ms |
|---|---|---|
| 8 million keys | 1.2 s | 12; 1.4; 6.8 |
| 20 million keys | 1.7 s | 15; **3.4**; **24** |

## A slow disk

`workloads/failover.yaml` on three processes. One node's data is on a loop device, whose write operations a `blkio` control group limits. One trial each, on a build whose detector did not yet discount CPU time or busy peers.

| Operations/s | 10 | 20 | 50 | 100 | 200 | 500 |
|---|---|---|---|---|---|---|
| Both shards start to hand over after, s | 1.13 | 1.11 | 1.14 | 1.04 | 1.11 | 1.05 |
| Slowest request, ms | 862 | 500 | 203 | 198 | 103 | 90 |

From 2 s after the limit was set, no request took over 35 ms.

## Steps in the load

One shard. One run each, as `bin/lodestar bench workloads/FILE`, the last two with `--duration 76s`. The limit is 100 ms.

| File | Step | Slowest request, ms |
|---|---|---|
| `rate-step.yaml` | 4,000 to 32,000 writes/s | 30 |
| `row-size-step.yaml` | Rows of 1 kB to 16 kB | 23 |
| `key-step.yaml` | Few cached keys to uniform keys | 28 |

With all three at once on one disk, and 3 to 5% of the CPU time stolen, they took **166, 1,597 and 495 ms**.

## Control plane

On one shared machine, 4,000 buckets on 3 nodes take 4.3 s from `table create` to a write in each †. An idle node with 4,000 replicas uses 4% of a core †.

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

A node's periodic cost depends only on its own replicas. Simulated, with 8 buckets per node and `tiering.interval=3s`, it receives 1.1 kB/s of tiered offsets
at 6 nodes and at 30 (for more nodes, `bin/test -pl lodestar-testkit -am -Dtest=TieredOffsetsTest -Dscaling.nodes=120 -DargLine=-Xmx8g`).

## Clients

Benchmarks that are test classes run like this, with the module and class named below:

```sh
bin/maven -Dquick -pl lodestar-integration-test -am test -Dtest=ClientBenchmark -Dsurefire.failIfNoSpecifiedTests=false -Dmaven.test.redirectTestOutputToFile=false
```

Three local nodes on a shared machine. Ranges are over three runs.

| Measure | Method | Result |
|---|---|---|
| One request at a time: lookup; upsert † | `ClientBenchmark` | p50 of 0.4 ms; 1.1 ms |
| Server CPU per upsert on 48, 400 and 4,000 buckets † | The same, closed loop | 9, 11 and **35 µs** |
| Server CPU per upsert of 9, 90 and 900 kB † | The same | 0.35, 2.5 and 17 ms |
| 100,000 increments/s on one key † | The same | Add at most 0.1 ms to the median of its bucket's lookups |
| TLS † | The main job at 75,000 writes/s | 8% more server CPU on average, within the noise |
| `write`, `get`, `changes` and `scan` of a million rows † | `bin/time-commands` | 1.8 to 2.7 s each |
| A lookup over HTTP, against Java | `HttpBenchmark` | 0.5 ms more at p50; 0.55 to **1.5 ms** at p99, against a target of 1 ms, before lookups were served on the event loop |
| Lookups of 24 callers over HTTP, against Java | `HttpBenchmark#measureClosedLoopRates`, on 3 nodes of 2 cores of a busy shared machine | 0.53 to 0.97 of its rate in six runs, against a target of 0.5 |
| One stream over HTTP; in Java | The same | 250,000; 1.0M changes/s |
| One Flink subtask: source; sink | `FlinkBenchmark` in `lodestar-flink` | 1.5M to 2.0M; 510,000 to 590,000 rows/s |
| Its lookup join: by default; with `lookup.async` | The same | 2,000 to 2,500; 160,000 to 200,000 rows/s |
| `import` of CSV; JSON Lines; Parquet | `bin/time-import` | **213,000 to 273,000** (target 300,000); 370,000 to 520,000; 530,000 to 560,000 rows/s |

### Overload and many clients

With a timeout of 2 s and nodes of one core, on a machine that other work kept fully busy. The target is 85% of the capacity, with under 1% of the failures unknown.
`OverloadBenchmark` ran with `-DkeyCount=2000000 -DindexMemory=32MiB -Dseconds=10` (HTTP writes: 1,500,000 keys), with 100 rows per HTTP request. Its capacity is that of a closed loop, and varies. In these runs, no request failed from 2 s after the burst on.

| Load | Method | Of the capacity | Unknown |
|---|---|---|---|
| Writes to large rows, 2.6 times the capacity | `workloads/overload-timeout.yaml`, two runs | 93% and 94% | 0% and 0.03% |
| Java writes, index on disk: 1.5 times; 4 times | `OverloadBenchmark` | 133%; 115% | 0% |
| Java lookups: 1.5 times; 3 times | The same | 91%; 92% | |
| HTTP writes: 1.5 times; 5 times | The same, two runs | 93% and 143%; **59% and 66%** | 0% |
| HTTP lookups: 1.5 times; 5 times | The same | 85%; **63%** | |

While a paused bucket fills a client's buffer, a write and a lookup of another table take 46 ms together at p99 (`StalledBucketBenchmark`).
The journal has the runs of a [bulk load at low priority](priorities.md#measurements) and of [600 clients that reconnect](deadlines.md#all-clients-reconnect).

The next figures are from otherwise idle VMs. No write failed. The journal has [each run](admission.md#the-light-client).

| Measure | Method | Result | Target |
|---|---|---|---|
| Throughput of 600 clients against 12 | `bin/time-overload`, five pairs beside a light client | 97%, 87%, **75%** and **70%** with checks; **83%** without | 85% |
| That light client: write p99; lookup p99 | The same | 29 to 42 ms; 6.1 to 7.3 ms | 60 ms; 9 ms |
| Server CPU per single-row upsert: 200 clients; 2,000 | `ClientBenchmark#measureClientCounts`, medians of nine | **84 µs; 41 µs** | 48 µs; 25 µs, which is 60% of 0.2.0 |
| The same per lookup | The same; bare sockets take 13 µs | **31 µs; 26 µs** | 19 µs; 15 µs |
| 25,000 writes/s with idempotency keys on one row, and 250 repetitions/s of keys up to 9 minutes old | `FlashSaleBenchmark`, 15 minutes, one run, on a machine that was busy with other work; three nodes with heaps of 1.5 GiB | No failure. Per minute, p99 of 5.8 to 18 ms, and 152 ms in the first | No failure |

## History

The reference workload takes 94 B per change in Parquet, from 280 B.

| Measure † | Method | Result |
|---|---|---|
| CPU per change: tiering; compaction and bases | The main job at 300,000 writes/s, by thread | 1.9 µs; 0.6 µs |
| A cold reader on 4 cores: all 12 columns; 4 of them | `ColdReadBenchmark`, with `-Dbenchmark.server` and `-Dbenchmark.table` | 6.4M to 8.9M; 33M to 39M changes/s |
| Four cold readers of MinIO on 12 VMs of 3 cores, beside 140 MB/s of uploads | The same loop, on VMs | At least 1.56M changes/s each; the store is the limit |
| An as-of sum over 11.5 million changes, against DuckDB's window query | `HistoryBenchmark` in `lodestar-parquet` | 4 times as fast on all columns, 7 to 11 times on two |

### Many tables

`ManyTablesBenchmark` writes to each of 10,000 tables every 20 s, on three nodes sized for two cores and 1 GiB of heap, with 30 ms per request to a mock of S3. One run of 320 s on a busy machine, with a pause of the controller's leader:
history lagged by at most 217 s, and no write failed. Without faults the cluster made 55 commits a second, of 7 uploads and 14 reads each, and the writes' p99 was 21 to 25 ms. [Nodes of one core](bugs/one-core-nodes-exceed-history-lag.md) miss the five minutes.

At 200 TB of rows and 4 TB of changes a day (simulated, `BaseCostTest`), bases write 0.75 of the tiered bytes. A scan reads 1.6 times the bytes of a base on average, and at most 2.4 times.

### Queries on a slow blob store

`BlobLatencyBenchmark` runs `lodestar sql` on 2 million changes in 32 buckets, with one node and an S3 service behind a proxy that delays each request. Three rounds
on a shared machine, with the node's metadata cached. The target is at most 15 added latencies.

| Query | Requests | At 50 ms | At 300 ms | Added latencies |
|---|---|---|---|---|
| One key's changes | 26 | 0.35–0.46 s | 1.36–1.42 s | 3.8–4.1 |
| A sum of all changes | 668 | 0.61–0.75 s | 2.30–2.40 s | 6.3–7.1 |
| One key as of a time | 36 | 0.42–0.45 s | 1.89–1.94 s | 5.9–6.0 |
| A filtered sum as of a time | 683 | 0.48–0.57 s | 2.02–2.06 s | 5.9–6.3 |
| A sum of the current rows | 784 | 0.49–0.53 s | 1.61–1.62 s | 4.3–4.5 |

### One large bucket

`LargeBucketBenchmark` scans 100 million narrow rows and as many changes in a heap of 1 GiB, from local files and without a server. Three rounds on a shared machine.

| Reader | First row | All rows | Read |
|---|---|---|---|
| 1 thread | 5.3–7.2 s | 12.8–17.5 s | 197 MB |
| 1 thread, whose plan expires 10 times | 4.7–4.9 s | 11.7–13.5 s | 198 MB |
| 4 threads | 0.6–0.7 s | 6.6–7.6 s | 507 MB |

### The continuous audit

At the default rate, the audit's threads used 0.9% of the 12 server cores in the main job at 500,000 writes/s, and at most 0.85% in three runs at 20,000 writes/s. That is thread CPU time, with
`audit.interval=5s`, so that the audit never paused. It omits the index reads and garbage collection.

### Metadata at 2 PB (simulated)

The real compaction policy runs for 547 days on the computed sizes of what 60 nodes tier. The result is written by the real commit code and read by the real planner, on a shared machine.
Objects are in memory, and each request is delayed by 20 ms; transfer time and presigning are not included. Every plan starts with the empty cache of an 8 GiB heap.

```sh
bin/test -pl lodestar-history -am -Dtest=HistoryScaleTest -DargLine=-Xmx12g \
  -Djunit.jupiter.execution.timeout.mode=disabled -Dhistory.days=547 -Dhistory.latencyMillis=20
```

| Changelog | Buckets | Segments, at most | Files, with bases | Writes of each change | Plan one day | The same in Iceberg | Plan the newest day |
|---|---|---|---|---|---|---|---|
| Target | | 1,000 | 10 million | | 5 s | 5 s | 5 s |
| 2 PB | 4,000 | 294 | 4.6 million | 2 | 0.7 s | 0.6 s | 1.1 s |
| 2 PB | 50,000 | 409 | 5.0 million | 4 | 1.2 s | 2.0 s | 4.1 s |
| 20 TB | 4,000 | 81 | 93,000 | 4 | 0.4 s | 0.3 s | 1.2 s |
| 20 TB | 50,000 | 223 | 194,000 | 5 | 1.3 s | 1.7 s | 2.2 s |
| 20 GB | 4,000 | 67 | 5,200 | 5 | 0.4 s | 0.3 s | 1.4 s |
| 20 GB | 50,000 | 233 | 51,000 | 5 | 1.3 s | 1.5 s | 2.0 s |

A day's plan covers all buckets, and is the slowest of three random days. The rows for 4,000 buckets had a cache of only 64 MiB. A seek to one offset takes 0.3 to 0.5 s.

## The key index

On a busy machine, a closed loop reached 61,000 writes/s and 10,000 lookups/s, which is 72 to 85% of the disk's random reads. There, `import --bulk` loaded 8 million rows into an empty table in 38 s, against 144 s without the option.

The `disk` profile's target is 120,000 writes/s, or 60% of the rate that the device's random reads allow, within the limits. **It is not met.** Its figures below are from the index format of release 0.3.0.
These two runs are scaled down, with the same ratio of index to memory, on a device that served 38,000 to 44,500 random reads/s.

```sh
bin/lodestar bench workloads/disk.yaml --keys 28000000 --rate 37000 --warmup 40s --duration 3m --override 'cluster.jvm_options=[-Xms1280m, -Xmx1280m]' \
  --set wal.retained-size=256MiB --set history.plan-lifetime=2m
```

| Run, one each | Writes/s | Of the device's bound | Lookup p99, ms | Write p99, ms | Stolen time |
|---|---|---|---|---|---|
| 28 million keys for 3 minutes, as above: 0.8 reads per write, 3.8 GB of index merges, no history compaction, no violation or failed request | 37,200 | 78% | **8.3, 7.6, 6.8** | **80, 63, 51** | 0.6% |
| 14 million keys with `index.memory=350MiB`, closed loop, eight windows of 5 s, results unchecked | 51,900 (41,400 to 57,500) | About 85% | **15 to 24** | **160 to 230** | 0.5 to 9% |

The highest rate within the limits was not found on that device. The next table is from devices that served 110,000 to 165,000 random reads/s.

| Measure † | Method | Result | Target |
|---|---|---|---|
| Put; probe, with all rows in memory | `IndexBenchmark`: a main class with the properties `directory`, `memory`, `keys`, `puts` and `reads` | 0.85 µs with its flush; 0.35 µs | |
| The highest rate within the limits, with 12 GiB of index and 3 GiB of memory per node | `workloads/disk.yaml --keys 56000000`, which needs 75 GB | **55,000 writes/s** for 5 minutes, and 68,000 for one | 120,000, or 60% of the device's bound |
| One replica of 50 GB in a heap of 4 GiB: restart after SIGKILL | `LargeReplicaBenchmark` | 2.4 to 3.6 s | 30 s |
| Its lookup p99: from 20 s after the start; before | The same | 1.3 to 1.9 ms; **4.4 to 54 ms** | 3 ms |

### Copying an index

```sh
bin/lodestar bench workloads/index-copy.yaml --set history.base-min-changes=2000000000   # From history: --keys 4000000 --set index.peer-copy-rows=2000000000
```

A node restarts on an empty disk under 10,000 writes/s, mostly partial updates of hot keys, and the time runs from its start until it is ready. The three nodes of 4 cores share one VM and one disk,
whose speed varies by the minute. The target is 500 MB/s or 70% of the disk's bound, within the limits. To fit the disk, the build for the runs of 10.5 GB did not merge into a base above 3 GB.
It also overlapped the stages of a copy, which [made no difference](index-transfer.md#copies-of-10-gb).

| Source | Index | MB/s | Limits, from 5 s after the kill |
|---|---|---|---|
| Two peers, one trial, results unchecked | 10.5 GB, rows of 1 kB | **263**, which is 84 to 90% of what `dd` then copied in two streams | **Missed:** lookup p99 was 3.9 to 5.4 ms, and 3.6 to 4.6 ms during the merges before any copy. Write p99 was 15 to 21 ms. |
| The same on a faster disk, with an experimental build that gives copies a similar share, one trial | 10.5 GB | 499 | Met |
| History, one trial † | 3.6 GB, rows of 240 B | 87 | Met |

In another copy of 10.5 GB, the receiver was killed and a second node was then stopped for 10 s. The copy resumed, no request failed, the longest took 0.5 s, and the checker found no violation.
The host was too noisy to judge its latencies.

The load from history had 15 million shorter rows, on a node that served no requests; their reads would halve its share of the disk (computed).

### Sizing the index

For rows of 200 B that compress to 45%; double the disk's figures for values that do not compress. The figures are from a shared machine, and those for an index larger than memory are at 30 million rows.

| Per replica | All rows in memory | Larger than memory |
|---|---|---|
| Row cache | At least 400 B per key; 550 B for the costs above | What is left |
| Filters | Up to 3 B per stored row | 1.3 to 2.5 B per key for all; 0.2 B for those of the newer runs |
| Block indexes | Under 0.1 B per key | The same; up to 0.2 B if bucket keys have 20 to 100 rows that do not compress |
| Disk | 290 B per key | 110 to 140 B per key in buckets above 1 GiB, and up to 230 B in smaller ones (computed). A merge also needs free space of twice its input. |
| Disk writes per put | 50 B; 75 B with `wal.retained-size=1GiB` on two shards | About 800 B in buckets above 1 GiB |
| Random reads | None | 1.01 per miss, on the leader only. Every write probes once. |
| Background CPU per put | 0.45 µs | 3 µs, and about 15 µs per miss on the shard |

Set `-Xms` equal to `-Xmx`. Only the initial heap gets huge pages, and without them a random row access took 205 ns instead of 140.

### Index memory

```
java -cp CLASSPATH -Ddirectory=/var/tmp/index io.lodestar.storage.index.runs.IndexMemoryBenchmark
```

One shard's engine, without the rest of the server, holds 30 million uncompressed rows of 222 B in six buckets (6.4 to 7.5 GB). Its budget is 75% of the stated heap, as on a large node.
Uniform updates are flushed and merged until every base has been replaced. The figures are counts from one run, with 4,000 checked lookups of existing keys per sample.

| Heap per key | Reads per miss | Block indexes, B per key | Filters, B per key |
|---|---|---|---|
| 0.75 B, 50 samples over the whole cycle | 1.07 on average, 1.23 at most | 0.06 to 0.07 | Up to 0.23 |
| 0.5 B, restarted at the cycle's end | 1.01 | 0.062 | 0.086 |
| 0.3 B | 1.12 | 0.056 | 0.060 |
| 0.2 B | 1.51 | 0.037 | 0.037 |
| 0.1 B | 2.05 | 0.019 | 0.019 |
| 0.05 B | 2.71 | 0.009 | 0.010 |
| No budget | 16.1 | 0.003 | 0 |
