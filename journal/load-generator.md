# The load generator's threads and CPU

## Problem

The generator must decode every change 40 times, and still send each request within a fraction of the 3 ms limit on lookups. It used
about 35 µs of CPU per write, with one event loop per client and per reader, separate sender threads, and one thread per reader
and table: about 160 threads. Every block of changes woke half of them at once, and the senders waited behind them.

## Changes

**Columns without unpredictable branches.** Whether an update changed a column, and the length of a string, both caused a
mispredicted branch per value. `ColumnValues` lists old values apart, and strings of 8 to 64 bytes are hashed with overlapping
words. Thread CPU time to decompress, locate and digest one change, medians of three alternating processes:

| Reader | Before | After |
|---|---|---|
| 12 columns | 253, 280, 288 ns | 212, 209, 205 ns |
| 4 columns | 86, 89, 89 ns | 64, 69, 67 ns |

**Senders on the clients' event loops, each on its own core.** Clients keep their own connections, but share a few loops that also
generate their requests. Readers share a few more. In single runs at 150,000 writes/s on 8 cores, the request threads' time in the run
queue fell from 11.4 to 1.8 s per second, at equal CPU.

**The whole generator**, at 150,000 writes/s on 8 cores of a shared machine. Two alternating rounds; a third did not fit. Latencies are
of two 5 s periods per run, the second with the history query. The first row also has older servers and a slower cold reader, so only its
CPU and waiting compare.

| | CPU per write | Senders and their loops in the run queue | Lookup p99 | Delivery p99 |
|---|---|---|---|---|
| Before | 36, 34 µs | 8.7, 7.3 s/s | 10, 13; 9, 11 ms | 44, 46; 43, 44 ms |
| After, `clients.pinned=false` | 25, 26 µs | 0.65, 0.65 s/s | 4, 175; 5, 171 ms | 58, 283; 63, 268 ms |
| After | 24, 24 µs | 0.10, 0.04 s/s | 4, 7; 4, 4 ms | 63, 140; 76, 141 ms |

Delivery got worse: here the readers have 4 cores instead of 8, and in the second period the history query competes with them.

Much of the CPU is per publication and not per write. At 400,000 writes/s on the same 8 cores, one run took 17 µs per write: readers 7.7,
senders 5.7, cold decoding 1.9, receivers 1.1. The aim of 15 µs was not reached.

Not timed alone: the fixed heap, the overlapped misses on key states, and the sums of acknowledgments per thread.

## A collapse at high rates

From 450,000 writes/s, requests left hundreds of milliseconds late at 72% CPU, and readers stayed 30 s behind. The guess was that the
senders had too few cores. At half scale, with a collector log, the chain was:

1. Readers fell behind at the start, while the code was not compiled yet, and left the servers' cache of blocks.
2. Their 72 streams read cold history, whose buffers filled the heap.
3. The concurrent collector fell back to pauses of 200 to 600 ms.

The verifier made step 1 likelier. Each of its threads read its own set of buckets, and a server encodes changes once per set, so it
encoded everything twice. Those threads now subscribe to all buckets and skip the others'.

Rates now rise during the warm-up, the heap is 10 GiB, and readers run below the collector and the compiler, with history lowest and
on its own loops. With all of these, 400,000 writes/s ran without such a pause. They were not measured apart.

## No gain

- Shenandoah with huge pages instead of ZGC, in one pair of runs at 250,000 writes/s: 8.8 against 8.7 cores. It stayed for its bounded heap.
- Senders that poll instead of sleeping (commit 18c34d1, removed in 4197a98). Lookup p50 was 1.18 ms against 0.95 and 1.22 ms, with equal
  server CPU. The host was overcommitted; a dedicated machine was not tried.
- Without pinning, both runs had a period with a lookup p99 near 170 ms. It coincides with the history query; the cause was not found.

## Details in release 0.4.0

### The generator's threads

| Threads | Number | Work |
|---|---|---|
| Senders | `clients.threads`; by default half of the cores, or three quarters without readers | The event loop of several clients: it generates, sends, times and checks their requests |
| Receivers | A fifth of the cores, at least 3 | The sockets of several readers |
| Readers | One per reader and table | Decoding and digests |
| History | 2, and each client's I/O pool | Cold readers and history queries |

With a pinned local cluster, each sender gets one of the generator's highest cores to itself, unless `clients.pinned` is false.
With `clients.real_time`, and the capability `CAP_SYS_NICE`, senders preempt every other thread; use it only on machines that run no server.
With pinned senders, readers run at a lower priority than the collector and the compiler, and reads of history at the lowest. The heap is a quarter of the memory, at most 10 GiB;
`LODESTAR_JAVA_OPTIONS=-Xmx16g` changes that.

The verifier's threads each receive every bucket of their table and skip those of the others, so the servers send two more copies of
the reference `inventory` stream than the workload lists, and encode it only once.

### Measurement and all fields of the report

Batches arrive as a Poisson process whose schedule never moves. Latency counts from the scheduled
time, so it includes queueing, batching and retries; what is still unsent at the end has failed.
Delivery latency runs from the write's scheduled time, which its write id holds, to the decoding of
its change, and is sampled at every 16th change. History lag is the age of the oldest change that is
not tiered, overstated by up to 4 s.

The generator is saturated, and the run invalid, if in any interval it dispatches more than 2 ms late
at p99, a process uses over 90% of its cores, the senders' or the readers' pinned cores are over 90% busy, or a sender or live reader uses over 95% of one.

An interval in which the host stole more than `stolen_ratio` (2%) of the local servers' core time does not count: it neither passes nor fails
the latency limits. If fewer than 80% of the intervals count, the host is too noisy.

With `limits.recovery_time`, the latency limits apply to each `window` (5 s) instead of each interval, except for that long after each fault
begins. They do apply when the fault is undone. Failed requests count at all times.

| Report field | Meaning |
|---|---|
| `writes_per_second`, `lookups_per_second` | Answered requests. A failed condition is an answer; `counts` has each outcome. |
| `server_cores`, `writes_per_second_per_core` | Provisioned cores, and the rate per core if `limits_met`. |
| `write_p99_ms`, `lookup_p99_ms`, `delivery_p99_ms` | Also `_p50_ms` and `_p999_ms`. Delivery is that of the slowest live reader; `delivery_p99_ms_by_reader` has each one's. |
| `limits_met` | No violation, failure, unchecked result, `missed_limits` or `saturation_signs`, and not `host_too_noisy`. |
| `violation_count`, `violations`, `unchecked_result_count` | The count, the first descriptions, and the results that outgrew a checker's memory. |
| `server_cpu_cores_used`, `server_cpu_micros_per_write`, `server_max_resident_bytes` | From `/proc`, summed over the local servers. |
| `server_disk_read_bytes_per_write`, `server_disk_written_bytes_per_write` | Of all disks of the machine, so with a local blob store and any other process. |
| `packets_per_write`, `network_bytes_per_write` | Sent by the whole machine, so with the generator's and any other process's traffic. |
| `server_allocated_bytes_per_write`, `compacted_file_count`, `base_count`, `index_merged_bytes` | From `/metrics`, every 5 s; only of a cluster that the run started. |
| `stolen_cpu_percent`, `counted_interval_count`, `includes_maintenance` | The last is true if the intervals that count had a compaction, a base and an index merge. |
| `generator_cpu_ratio`, `generator_core_set_cpu_ratios` | The busiest process; the cores of the `senders` and of the `readers`. |
| `faults`, `max_stall_ms` | Of the requests scheduled during a fault, `request_stall_ms` is the highest latency, `reader_stall_ms` the highest delivery latency, and `stall_ms` the greater of the two. `undo_stall_ms` is the same from its end to the next fault. `request_stall_profile_ms` has the highest latency per 100 ms of its first 5 s. `reader_catch_up_ms` runs from its end until all readers get changes within 100 ms. |
| `faults[].index_bytes`, `faults[].index_rebuild_seconds` | After `wipe_disk`: the size of the node's indexes when it is ready, and the time from its start until then. |
| `max_request_stall_ms`, `request_stall_ms_by_second`, `reader_stall_ms_by_second` | The highest latency of the run, and the highest of each second. |
| `intervals`, `windows`, `timeline` | The measurements per interval; per window; and per 5 s, with each server's CPU, memory, threads and descriptors. |
| `steps` | The measurements of each rate step, and the time that its requests and its readers needed after its end (`request_backlog_seconds`, `reader_backlog_seconds`). |
| `phases` | The name and the wall-clock start of each phase. |
| `workload`, `seed` | What ran, with all overrides. |

### Limited links

`bin/time-capped-link CASE` starts nodes in network namespaces of their own, limits each one's link, and runs a workload from `workloads/capped-link/` through a fault. It prints the
benchmark's progress, and each node's traffic and leaders. Run it as root under `unshare --net`. It needs about 11 cores and 21 GB of disk; `--scale 0.25` reduces the rates, the links and the data alike.

| Case | Links | Events |
|---|---|---|
| `repair` | 7 of 400 Mbit/s, 72% used | A node is killed and repaired, a node joins, and one is drained |
| `stalls` | The same | Nodes are paused for 0.1 to 0.5 s |
| `saturated` | Unlimited, then too slow for the readers | A node is killed and repaired |
| `hot-bucket` | 3, unlimited and then 160 Mbit/s | One bucket's readers need several times the link |
| `rack-loss`, `second-loss` | As for `repair` | Two nodes are killed together, or the second during the repair of the first |
| `blob-outage` | As for `repair` | A node is killed and repaired while the blob store is down |

### Profiles

| File in `workloads/` | Load | Servers and data |
|---|---|---|
| `memory.yaml` | The reference workload, 600,000 writes/s | 3 nodes of 4 cores, 20 million keys |
| `disk.yaml` | The same, 120,000 writes/s | 65 million keys, a 2.5 GiB heap, an index that bypasses the page cache |
| `fleet.yaml` | The same, 1.5 million writes/s | 60 machines, 4,000 buckets |
| `fleet-large.yaml` | The same with three readers | 404 machines of two cores, 50,000 buckets |
| `fleet-node.yaml` | The same, 75,000 writes/s in the small frames that one of 60 nodes gets | 3 nodes of 4 cores, 2 million keys |
| `node-loss.yaml` | The same, 200,000 writes/s; a node is killed and restarted 60 s later | As `memory.yaml` |
| `reader-lag.yaml` | The same, 200,000 writes/s; the live readers stop for 10 s | As `memory.yaml` |
| `faults.yaml` | The same, 50,000 writes/s, through every kind of fault | 3 nodes, 1 million keys |
| `failover.yaml` | The same, 20,000 writes/s, for [repeated faults](../docs/reference/benchmark.md#faults) | 3 nodes of 2 cores, 20 buckets |
| `soak.yaml` | The same, 75,000 writes/s for 30 minutes, without latency limits | 3 nodes, 5 million keys, a retention of 2 minutes |
| `slow-node.yaml`, `slow-cluster.yaml` | The same, 5,000 writes/s, while one node or all nodes keep pausing | 3 nodes of 1.5 GiB |
| `brief-stalls.yaml` | The same, 20,000 writes/s, while one node stalls for 200 ms at a time | The same |
| `repair-in-blob-outage.yaml` | The same, 10,000 writes/s; while the blob store is down, one node is repaired and another loses its disk | 4 nodes, 1 million keys |
| `soak-local.yaml` | The same, 100,000 writes/s, with faults | The same, on one machine |
| `large-index.yaml`, `large-index-faults.yaml` | 25,000 writes/s on an index of 100 times its memory; 15,000 through a kill, a pause and a wiped disk | 1 node, 30 million keys; 3 nodes, 6 million keys |
| `index-copy.yaml` | 10,000 writes/s, mostly partial updates of hot keys; a node restarts on an empty disk | 3 nodes of 4 cores, one bucket of 10 GB |
| `checkout.yaml`, `checkout-hot.yaml` | 10,000 transactions/s of 15 conditional increments and an insert; 5,000/s with the same SKU in each. See PostgreSQL for a comparison. | As `memory.yaml` |
| `write-only.yaml` | Full-row upserts of 133 B, Zipf 0.99, closed loop | 3 nodes of 4 cores, 10 million keys |
| `lookups.yaml` | Lookups of those rows, closed loop | The same |
| `rate-step.yaml`, `row-size-step.yaml`, `key-step.yaml` | Upserts whose rate, size or key distribution changes abruptly | One shard, with a row cache smaller than its data |
| `overload.yaml` | Upserts of 1 kB from 600 clients, closed loop | 3 nodes of one shard, 100,000 keys |
| `overload-timeout.yaml` | Increments of 2 kB rows with a timeout of 2 s, and a burst of 120,000 writes/s | 3 nodes of one core, 10,000 keys |
| `bulk-load.yaml`, `bulk-load-online.yaml` | Inserts at low priority, closed loop; 25,000 writes/s of normal priority | 3 nodes of 2 cores, 7 million keys on disk. `bin/time-bulk-load` runs both. |
| `reconnect.yaml` | 20,000 writes/s from 600 clients, which are all disconnected at once, twice | 3 nodes of one shard, 200,000 keys |
| `light-client.yaml` | One client with 100 writes/s and 200 lookups/s of single rows | An idle cluster. `bin/time-overload` runs it beside `overload.yaml`. |

The reference workload has two tables of 12 columns and 200 B a row. Its writes are 30% full-row,
35% partial, 20% increment, 10% conditional and 5% delete, on Zipf 0.75 keys whose hot set changes
every minute. 30 clients submit batches of 100 writes and of 20 lookups, one lookup per five writes.
40 readers decode both images of every change: 8 live with all columns, 28 live with 4 columns, and
4 from cold history at 1.05 times the write rate. One as-of aggregate runs each minute.

`bin/time-monitoring` stops two of three nodes, sends 200 HTTP lookups per second to the third, and checks that its status page and `/metrics` keep answering.
