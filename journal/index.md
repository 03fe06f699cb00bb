# The key index on disk

[Indexes that fit in memory](index-resident-buckets.md) have their own entry, and so has [the later work on latency](index-latency.md).

## RocksDB or sorted runs

RocksDB was estimated at three quarters of a write's cost. Both engines were built behind the same
write buffer and row cache, and passed the same model-based, process crash and corruption tests. Only
`runs` could also be tested with power loss, and in the simulator.

RocksDB 11.8.1 had no WAL and no memtable (a flush ingested one table file), no compression, leveled
compaction from 2 GiB, partitioned indexes and 10-bit filters, hash indexes in 4 KiB blocks, and direct I/O.
Its block cache had the 44 MiB that `runs` had for filters. That is too little for all its filters and
indexes, which explains part of its cost per miss; a larger cache was not measured.

`IndexBenchmark` with 16 million keys (3.7 GB), 350 MiB, 60,000 puts/s and 5,000 reads/s, of which 67%
missed. Both engines ran at the same time on a heavily shared machine; the figures are three consecutive windows of 120 s.

| | `runs` | RocksDB |
|---|---|---|
| Flush CPU per put | 0.31, 0.30, 0.33 µs | 0.56, 0.53, 0.53 µs |
| Merge CPU per put | 0.83, 0.78, 0.96 µs | 2.4, 3.5, 5.0 µs |
| CPU per miss, off the event loop | 22, 23, 23 µs | 137, 161, 157 µs |
| Event loop CPU per read | 1.9, 1.8, 2.0 µs (with filters) | 0.5 µs (without) |
| Blocks read per miss | 1.05, 1.04, 1.05 | Not measured |
| Device bytes read per put, by merges and misses | 601, 615, 740 | 1,092, 1,350, 1,850 |
| Bytes written per put of 222 B | 475, 454, 520 | 790, 988, 1,407 |
| Disk bytes per key | 326, 359, 372 | 330, 370, 385 |
| Read p99 during merges | 32, 18, 19 ms | 29, 18, 21 ms |
| Time to open, once | 1.8 s | 0.5 s |
| Memory per key at 10 TB (computed) | 0.25 B of block index, and 0.2 B of filters on average | About 0.4 B of index with 16 KiB blocks, and 0.15 B of filters without the last level's |

The latencies are the machine's, and decide nothing. With 10 million cached keys on an idle machine, and
before the changes of the other entry, flushes and merges cost 0.53, 0.48 and 0.50 µs per put with `runs`,
and 1.71, 0.89 and 0.96 µs with RocksDB. Read p99 was 2.3, 1.2 and 1.2 ms against 1.2 ms in all three.

RocksDB had been kept for users who are short of disk, and that was a wrong guess: at this size it saved
none. Compression could have, at yet more CPU. It opened faster, but not by enough to matter. It discarded a
whole shard after one damaged block, and its library has 92 MB. Commit ff4181b removed it.

## The `disk` profile

The device of an otherwise idle machine served 132,000 to 137,000 random 4 KiB reads per second (130,000
of 8 KiB, 85,000 of 16 KiB), with a p99 of 0.1 ms for one at a time. So the limits stand. Two thirds of 1.2
probes miss, which makes 0.8 reads per write and a bound of 165,000 writes/s; 60% is 99,000.

One run with 56 million keys (12.1 GiB per node), before the changes below:

| Offered writes/s | Acknowledged | Lookup p99 | Write p99 | Device |
|---|---|---|---|---|
| 60,000, just after the preload | All | 13–18 ms | 28–35 ms | 58,000 reads/s; 670 MB/s read and 600 MB/s written |
| 120,000, and the backlog after it | 39,000–117,000 | 0.9–2.9 s | Up to 28 s, then timeouts | Up to 90,000 reads/s; 550 MB/s and 380 MB/s |

**The bottleneck is the one device** that the three nodes share. Near 105,000 writes/s, reads took about 64% of it, merges 30%,
and the WALs the rest. A p99 of 3 ms needs a device that is far from saturated.

| Attack | Evidence | Result |
|---|---|---|
| Give the index 40% of a 2.5 GiB heap, not 55% | 2.1 GiB were live after a full cycle, and collection took 0.47 cores per node | Not measured at full size |
| Pace merges, and free files in steps | Merges ran at full speed in all six shards. Deleting 1.5 GB at once stalled an fsync for 58 ms. | Pacing: see below. In one noisy trial the longest fsync fell from 69 to 13 ms. |
| Queue the reads of lookups apart from those of writes | Lookups waited seconds behind writes | See below |
| Start a lookup's read during the confirmation of leadership | The waits were sequential | See below |
| Probe the oldest run's filter first | One cache miss per run | 1.80, 1.67, 1.81 µs per read on the loop became 1.34, 1.34, 1.23 |
| Align blocks to pages | An unaligned block covers two pages | Half the bytes per miss, for 3% more space. This device barely distinguishes 4 from 8 KiB; a physical one should. |

The rest was measured on the shared machine, with 10 million keys, `index.memory=184MiB` and 60,000 writes/s. A temporary switch turned off one change
at a time, in alternating windows of 5 s.

| Version | Lookup p99, ms | Write p99, ms |
|---|---|---|
| All changes | 4.8, 11.1, 6.0 | 19, 27, 25 |
| Without the early read | 5.2, 7.1, 6.3 | 18, 18, 25 |
| With one read queue | 7.3, 10.8, 12.3 | 20, 23, 30 |
| Without pacing | 6.2, 5.4, 15.1 | 28, 19, 32 |

Only the separate queue shows a gain, and not in every window. The early read and the pacing are within the noise, so they remain unproven. At
100,000 writes/s all writes were acknowledged, with a lookup p99 of 9.9 ms and a write p99 of 289 ms.

**A failure.** The first full-size run with these changes did not finish its preload: writes timed out after 30 s
while other buckets progressed. I first suspected the merge backlog, but it reproduced on one node with only 17 flushes. A leader
prefetches the rows of its queued writes once. Each flush adds a filter, and so false positives among the keys already
checked, and each of those was then read alone, behind the prefetches of all other buckets. The
smaller queue depth for writes had made that queue long. A leader now repeats the prefetch after such a miss. The same load
then completed its 28 million rows, where it had failed after 10 million. No automated test covers this, and the full-size run was not repeated.

Not built:

- A cache that prefers the rows of led buckets. By my estimate it saves under a tenth of the reads, because the hot set changes each minute.
- Gradual backpressure. At 96 runs, writes stop until every bucket is below that, which can take tens of seconds. No run is known to have reached it.

## One replica of 50 GB

One run of `LargeReplicaBenchmark` on the idle machine, before the attacks on latency above: 51.3 GB, 10,000 lookups/s and 5,000
writes/s in batches of 20.

| | First lookup | Lookup p99; p99.9, first 15 s | The next 20 s |
|---|---|---|---|
| After the load | 1.6 s | 8.4; 62 ms | 3.2; 6.8 ms |
| After SIGKILL | 2.9 s | 7.6; 22 ms | 2.5; 5.2 ms |
| Again | 2.4 s | 5.6; 18 ms | 3.9; 6.2 ms |

A restart reads only the block indexes. The p99 missed its limit in two of three windows. Lookups then shared
a queue with the reads of writes, and the JVM was under 35 s old; which of them mattered is not known.

## The index and the log in release 0.4.0

An index flush stores the rows together with the sessions and the applied position, and a restart
replays only the log after it. The log is cut below changes that are both tiered and flushed, once the WAL
exceeds `wal.retained-size`. A leader keeps three times as much for a follower that is down.

The index has its own offset. When that is behind the log's start, after a long outage or a lost disk,
the replica replicates and votes at once, and fills its index from cold history or [its peers](../docs/operations/cluster.md#rebuilding-an-index) meanwhile. Until
then it hands leadership to a ready replica.
