# The slowest lookups of an index on disk

**Problem.** In the `disk` profile no rate met the limits. [The first attacks](index.md#the-disk-profile) were measured on a busy machine and at a sixth of the size.

All figures here are at full size (56 million keys) on otherwise idle 32-core VMs, a different one for each run. A preload takes four minutes, so changes were
compared within a run: temporary switches turned them on and off, and temporary histograms timed each stage of a lookup. Their buckets are 12% wide.

## What makes the tail

The device is one virtio queue that serves about 110,000 reads/s in order, so a read waits for everything submitted before it. The old code, in windows of 20 s:

| p99, ms | Lookup | Leadership proof | Wait for a read thread | The read | Back to the loop | Write |
|---|---|---|---|---|---|---|
| 100,000 writes/s offered | 6.8 | 1.2 | 2.1 | 4.8 | 0.7 | 1,102 |
| 60,000, with the merges that follow the preload | 24 | 0.8 | 7.7 | 19 | 0.5 | 1,237 |

- Six shards kept up to 192 reads of writes in the device's queue.
- Every replica receives the same puts, so all six shards flushed in the same two seconds, at up to 480 MB/s, and then all merged.
- A batch of reads waited for the second read of any of its members, which a filter's false positive causes.
- When the hot set changes, misses rise by a quarter for about ten seconds.
- Collector pauses, and the limit of 96 runs, played no part: no bucket had more than about 24 runs, even just after the preload.

## Attacks

At 80,000 writes/s, with all other changes on. Each of the first seven rows is five windows of 4 s, in rotation.

| Version | Lookup p99 by window, ms | Write p99 by window, ms | Result |
|---|---|---|---|
| 32 reads of writes per shard, as before | 3.4, 3.4, 3.0, 4.3, 3.8 | 19, 21, 19, 24, 21 | |
| 16 | 2.4, 3.0, 2.7, 2.7, 3.0 | 13, 19, 17, 17, 30 | |
| 8, in two batches | 2.4, 2.1, 3.0, 2.1, 2.7 | 15, 13, 19, 15, 19 | Kept. The depth rises with the backlog, which a device with a long latency needs. |
| 8, in one batch | 2.7, 2.7, 2.7, 2.7, 4.8 | 19, 38, 17, 19, 43 | Failed: nothing is submitted while the thread parses |
| 16, and one thread for a shard's lookups instead of four | 3.4, 2.7, 2.7, 3.8, 4.3 | 17, 13, 15, 17, 24 | Four are kept; there were two |
| 16, and transfers of 64 KiB instead of 256 in flushes and merges | 2.7, 2.4, 2.7, 2.7, 2.4 | 15, 13, 15, 17, 15 | Within the noise; not kept |
| 16, and at least 3 ms between a WAL's fsyncs | 2.7, 3.0, 2.4, 2.4, 3.0 | 17, 21, 17, 17, 21 | No gain |
| 16, without the pacing of flushes, merges and deletions (one window of 50 s) | 3.8 | 309 | Pacing is kept. Its three parts were not measured separately. |

| Other attack | Result |
|---|---|
| 24 or 16 filter bits for small runs and 10 for the base, instead of 12 for all | 1.008 reads per miss. The old filters gave 1.05 in `IndexBenchmark`; they were not counted at full size. |
| Decided lookups leave their batch after each round of reads | Kept; not timed alone |
| The kernel's idle I/O class for merges, flushes and the reads of writes (`mq-deadline`), one window at 100,000/s | Failed: lookup p99 was 3.4 ms, but only 66,000 writes/s passed |
| No merges or deletions at all, one window at 100,000/s with a backlog | 93,000 reads/s against 81,000 to 86,000, and a lookup p99 of 4.8 ms: reads alone nearly fill the device |

Reads were already submitted in batches through Linux's asynchronous I/O. Their threads cost 0.46 cores per node at 80,000 writes/s, or 20 µs per miss, mostly
in the kernel. CPU time is not the limit, so `io_uring` was not tried.

## Results

Five minutes at 55,000 writes/s met every limit, and so did a sixth at 68,000, on a device that served 155,000 reads/s alone. No rate between that and 82,000 was run
for minutes, and the old code was not run alternately with the new: each run takes a quarter of an hour.

Five minutes at 82,000 writes/s missed the limits, although the windows above had met them at 80,000. The machine was another, and the shards' scheduling had changed meanwhile.

| Minute | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Lookup p99, ms | 5.8 | 2.8 | 2.8 | 4.0 | 5.2 |
| Write p99, ms | 95 | 24 | 23 | 33 | 274 |
| Device writes, MB/s | 183 | 197 | 203 | 226 | 254 |
| Concurrent collection, ms per s and node | 89 | 86 | 88 | 143 | 124 |

The last two minutes probably coincide with history compaction, which shares the device and the heap; an earlier run showed its thread busy in such a period. I suspected
its writeback of 2 MiB per fsync. With `fio` on a busy machine, 512 KiB gave no better read p99 in five alternating pairs (median 1.9 against 2.2 ms, worse in two), so it is unchanged.

The replica of 50 GB now has a lookup p99 of 1.3 to 1.9 ms, from 2.5 to 3.9. That is the sum of the separate read queue, these changes, a heap that is touched at the
start as in production, and a collector with short pauses in the benchmark's own JVM.

The pacers were later replaced by [the disk scheduler](disk-scheduler.md), which also has gradual backpressure.

## Not tried

- Keeping only the rows of led buckets in the cache. Two thirds of the probes are a key's first since the hot set changed, so it would save about a tenth of the reads (computed).
- Gradual backpressure on writes. Merges speed up gradually instead, and no run came near the limit of 96 runs.
- Submitting a lookup's read from the shard's loop, which would save the wait for a read thread (p99 0.8 ms).
- Pacing the merges that follow a bulk load. They still run at full speed.
