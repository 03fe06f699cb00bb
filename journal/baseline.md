# The baseline

The tag `baseline` is commit `9cbbb6c`, the first that ran the whole main job and survived the loss of a node.
An earlier candidate, `ca2c88f`, ran 10 minutes without a violation, but a restarted node's shards died because
index rebuilding was not connected yet.

## Runs

One 32-core AMD EPYC VM that other work shared, 3 nodes of 4 cores, 8 cores for the generator, no TLS.

```sh
LODESTAR_JAVA_OPTIONS=-Xmx8g bin/lodestar bench workloads/memory.yaml --rate 75000 --cores 20-31,12-19 \
  --jvm-option=-Xmx11g --set history.plan-lifetime=2m --set wal.retained-size=1GiB
```

| | 10 minutes, 20 million keys | SIGKILL and restart: 60 s, 4 million keys, 4 GiB heaps |
|---|---|---|
| Writes/s; lookups/s (Poisson arrivals at 75,000; 15,000) | 74,744; 15,005 | 75,344; 15,029 |
| Violations; failed requests | 0; 0 | 0; 0 |
| Write p50, p99 | 8.4 ms, 139 ms (28 ms to 1.6 s by minute) | p99 110 ms |
| Lookup p50, p99 | 2.6 ms, 102 ms (15 ms to 1.5 s by minute) | p99 44 ms |
| Delivery p99; history lag | 489 ms; 43 s | 287 ms; 57 s |
| Resident memory of the three servers | 33.2 GiB at 100 s, 33.5 GiB at 600 s | |
| Server CPU | 5.9 cores, 79 µs per write | |
| Stall at the kill; at the restart | | 0.73 s; 1.6 s |

No rate that was tried met the limits: the lookups' p99 was never below 10 ms in a 5 s window. The generator
also dispatched late (p99 4 ms to 1.5 s by minute), so `bench` marks both runs as saturated. They show correctness
and flat memory; [later runs](earlier-runs.md#compared-with-earlier-commits) compare it with release 0.2.0.

A first 10-minute run ended after 470 s, when the machine ran out of memory: with ZGC and no heap limit, the
generator had grown to 27 GB beside three 20 GB servers.

## CPU profile

30 s of one node at 75,000 writes/s, from async-profiler.

| Threads | Share | Largest parts, as shares of the node |
|---|---|---|
| Shards | 60% | Socket sends 16% (with the stream's), epoll and reads 6%, first touches of cached rows 5%, session lookups 2% |
| Stream | 16% | The block cache's trees 2% |
| WAL sync | 11% | `fdatasync` 7%, writes 4% (with other files') |
| Index flushes and merges | 6% | |
| Tiering, with its WAL reads | 4% | zstd 1% |
| JIT | 2% | |

The design's estimate was 10 to 36 µs per write. The wrong guess was that cost follows the number of writes: from
75,000 to 250,000 writes/s the servers went only from 6 to 9 cores. Most of it followed the number of frames,
entries and wake-ups.
