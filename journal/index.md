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

## Details in release 0.4.0

### Structure

| Layer | Holds | Cost of a lookup |
|---|---|---|
| Row cache | Unflushed rows, and flushed or read rows until they are evicted | Two memory accesses, on the event loop |
| Filters | 10 bits per row of a bucket's large runs, and 16 or 24 of its small ones, as far as memory allows | One memory access per run, on the event loop |
| Runs | Immutable sorted rows, per bucket | About one read of 4 KiB: from the event loop with direct I/O, and otherwise on an I/O thread |

The index's pools of the [memory budget](../docs/reference/metrics.md#memory-pools) are divided evenly among the shards:

| Use | Size |
|---|---|
| Block indexes | About 1.2 bytes per block, and up to 6 if bucket keys fill a few blocks each. The largest runs lose pages first, and a lookup then takes one more read. Each symbol table takes 32 KiB of this pool. |
| Filters | As built, or folded to as few as 2.4 bits per row. Those that save the fewest reads per byte shrink first. |
| Row cache, write buffers included | The rest, at most 48 GiB. A row takes its length plus about 50 bytes. Rows stay cached while they fill less than 3/4 of this. |
| Write buffer | 1/3 of the row cache, at most 2 GiB. A second one fills during a flush; when that is full too, writes wait. |

If `index.memory` is set, the row cache takes at most 7/8 of it. Block indexes and filters together take at most another quarter, and the block indexes half of that.

A flush starts when the write buffer is full, after writes as long as the row cache (at most 3 GiB), when the WAL
needs it, and at shutdown. It stores the rows of all changed buckets atomically with each bucket's state (log
position and sessions). A restart replays the WAL after that position. It reads only each run's
directory, and then serves requests while it loads the block indexes and the filters, the smallest first. Until then, it leads only where no other replica is ready. If the decoded rows are at most four times
the size of the row cache, it loads those too. Followers keep the same block indexes and filters as leaders, so a failover loads nothing.

A bucket is **resident** while all its rows are cached. The cache is a log whose oldest records are
copied forward or evicted. Those of a resident bucket go into the write buffer at every second copy, so that a flush stores them again.

| | Resident bucket | Other buckets |
|---|---|---|
| Lookup of an absent key | The row cache alone | Filters, and a read after a false positive |
| Old runs | Deleted once later flushes hold all their current rows | Merged |
| Flushes and merges | Bypass the page cache, if all their buckets are resident | Use it, unless the shard uses direct I/O |

A bucket stops being resident at the first eviction of one of its rows, until it is loaded after a restart.

Only a leader reads its rows. A follower's rows of a bucket that is not resident are therefore evicted before all others, once they are flushed.
So is a row that was read for a write, whose put replaces it.

### Merges

Runs are listed newest first. They are merged by these rules, in which sizes are those of the decoded rows:

| Condition | Merge |
|---|---|
| The newer runs reach about 100% of the oldest, or 25% if that has 1 GiB or more | All runs; tombstones are dropped |
| Eight consecutive runs have a similar size | Those runs |
| Scans of bucket keys have skipped as many tombstones as the bucket has rows and the shard has unflushed rows, and at least 100,000 | All runs, after a flush |
| Less than a quarter of a shared file is live | Its runs are rewritten |
| A run has an earlier format, and no other rule applies | All runs |

A resident bucket merges all runs only when they exceed eight times its rows (1.5 times while the free space is below twice the shard's runs), and similar runs only when it has more than 48, or
when they average under 64 KiB.

A merge starts only if it fits in half of the free disk space; otherwise a smaller one is chosen. Flushes and merges [share the disk](../docs/concepts/architecture.md#the-disk) with all other work.

### Backpressure

| Condition | Writes are admitted |
|---|---|
| The next write buffer is half full during a flush | As the flush advances, so that the buffer is full when it ends |
| A bucket has more than 96 runs, and a merge can run | As merges advance: up to 4 bytes per merged byte, and half of that for each 4 further runs |

### Reads

A shard uses direct I/O once its files exceed its share of the memory outside the heap, or of `index.memory`. `index.direct-io` overrides that.

With direct I/O on Linux, the shard's loop submits reads through asynchronous I/O, and an `eventfd` in its epoll set signals their completion. Searches of the same block share one read.
A shard has up to 64 reads of lookups in progress. It has 32 of writes, and submits fewer than 16 at once only when the earlier ones are complete. Rounds with such reads are up to 3 ms apart, which collects larger batches.
A search moves to an I/O thread, beyond those limits, if its blocks exceed 24 KiB, the kernel would block, or the read fails.
