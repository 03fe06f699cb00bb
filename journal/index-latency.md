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

## Second attempt: fewer reads, fewer bytes, no handover

The VM's device served only 44,500 random reads/s at a depth of 128 (three trials; 38,000 in a fourth), and 11,000 one at a time. The host stole up to half of the servers' time
for minutes. Latencies therefore decide nothing below; counts and saturated throughput do. All runs are scaled down, with the index and the cache in the profile's ratio.

### Counts

Eight clusters ran side by side at 1/32 of the size: 1.75 million keys, one shard, `index.memory=44MiB`, no readers, and a new hot set every 225,000 writes. Each figure is one cluster's mean over 1.8 million writes.

| Version | Block reads per write | Merged bytes per write and replica | Result |
|---|---|---|---|
| Before | 0.794, 0.796 | 281, 285 | |
| Followers' rows are evicted first | 0.756, 0.740 | 325, 310 | Kept: 6% fewer reads. I have no explanation for the 12% more merged bytes, except the phase of the base merges. |
| That, and tiers merge only from 24 runs on | 0.745, 0.746 | 254, 247 | |
| That, and from 48 runs on | 0.740, 0.740 | 195, 224 | Removed; commit `bb840d97` has it |

Flushes wrote 180 to 191 B in all versions. The cache gains less than the computed tenth, probably because up to two thirds of it are write buffers, which hold every replica's rows.
Its cost is a colder cache after a failover, which was not measured.

Later tier merges save a fifth of the index's writes, and the filters keep lookups at one read. But no filter helps a scan of a bucket key, which would read two to three times as many runs (computed),
and the ablation below bounds the gain at about 2%.

### Throughput of a saturated device

14 million keys with `index.memory=350MiB`, all readers, 6,000 writes in flight and 10,000 lookups/s. A temporary switch rotated through the versions in windows of 5 s, in one run. Stolen time was 0.5 to 9%.

| Version | Thousands of writes/s, by round | Mean | Lookup p99, ms |
|---|---|---|---|
| Reads on worker threads | 46.5, 40.1, 48.2, 51.5, 57.4, 39.4, 45.0, 50.3 | 47.3 | 11 to 15 |
| Reads from the shard's loop (kept) | 51.5, 50.8, 55.7, 57.5, 53.3, 41.4, 48.7, 56.0 | 51.9 | 15 to 24 |
| That, with all merges paused (an ablation) | 42.9, 59.1, 60.5, 64.1, 43.5, 49.7, 58.6, 64.8 | 55.4 | 14 to 23 |

- The loop gains 10%, in seven of eight rounds. It has 16 reads of writes in progress where the threads had 8, and the two effects were not separated. That depth is also the likely reason for its worse lookups at saturation.
- At 33,000 writes/s the read threads had taken 0.96 cores of three nodes, and the shards took about 0.25 more without them (the two quiet periods of one run). Lookup p99 was 4.0 ms with threads and 3.7 to 5.2 without.
- A first version allowed 64 reads of writes per shard. Six shards then exceeded the 256 requests of the device's queue, and about half of the reads were refused and repeated by threads, apparently with `EAGAIN`.
  Under overload it was slower than the threads. With 32, up to a quarter are still refused at saturation, and the threads then add their own depth.
- **Merging once and shipping the files** was not built. Followers would still write the merged files, so it saves less than the ablation's 7%. That bound is for this device, whose reads are slow; merges took 30% of a faster one.
  Replicas would also have to flush at equal offsets.
- **Compressed runs** were not built either. On a run file of this workload, blocks of 4 KiB shrink by 1.18 with LZ4 and by 1.54 with zstd level 1, which takes 6.4 ns per byte and 10 µs per block read.
  A miss stays one read, so zstd would save a third of the ablation's 7% and of the flushes, for about 10 µs of CPU per write to compress and 7 to read (computed).

### Half of the full size

28 million keys in heaps of 1.25 GiB sustained 37,000 writes/s for three minutes, with every check passed (one run, 0.6% stolen). I chose that rate as 60% of the bound, but the device had slowed to 38,000 reads/s
and a write took 0.8 reads, so it was 78%. Lookup p99 was 6.8 to 8.3 ms and write p99 51 to 80 ms. The true 60%, 28,500 writes/s, was not run. In the smaller run, 14,000 to 30,000 writes/s already had a lookup p99
of 3.7 to 4.7 ms and a write p99 of 22 ms, during the warm-up. The old and the new commit were not run alternately.

Gradual backpressure exists since the disk scheduler. The device's reads remain the limit: a write needs its before-image, and three in four miss the cache.

## Not tried

- Counting the refused reads against the loop's depth, and a depth that follows the device's latency.
- Pacing the merges that follow a bulk load. They still run at full speed.
