# An index far larger than memory

**Problem.** The users' index is hundreds of times larger than memory. At 105 times (`workloads/large-index.yaml`), release 0.3.0 read 20 to 28 kB from the device per write of 222 B, and took 49 to 61 µs of CPU time.
Its blocks had grown to 16 KiB, because a block took 4.5 B of memory. A load of new keys slowed to a fifth, and a restart of 10 TB would first read 11 GB of block indexes.

Unless stated, the runs shared a busy machine and its disk with other work. Their counts hold, and their latencies decide nothing. [Compression](index-compression.md) has its own entry.

## The limit

A write needs its old row, and comes with 0.2 lookups, so it takes 1.2 reads of 4 KiB: 4.9 kB. On an otherwise idle machine, `fio` made 95,800 such reads per second, at 5.8 µs of CPU time each.
At 13,000 reads/s in batches of 16 or 32, a read took it 8 to 10 µs. So the reads alone cost a write 7 to 12 µs, and the device allows 80,000 writes/s.

## One block per miss

| Option | Memory per block of 4 KiB | Verdict |
|---|---|---|
| Format 3: 16 bits of the key and 16 of the length | 4.5 B | Exceeds its pool at 0.75 B of heap per key |
| A hash table on disk, with no index | None | Rejected on paper. It wastes a sixth of the space, and a bucket key with many rows overflows it. |
| Whole rows per block, and exact separators | About 1.5 B, estimated | Rejected on paper. The writer must move rows to suit the separators, and rows of 2 kB waste half a block. |
| Rows that span blocks, and approximate boundaries (the idea of PaCHash: Kurpicz, Lehmann and Sanders, 2023) | 1.2 B | Chosen |

Blocks are now the file's pages, so they need no length and no padding. PaCHash assumes uniform hashes, but the rows of a bucket key share half of their sort key. So a boundary is one byte in a scale that an escape can change.

| Rows of 220 B per bucket key, uncompressed | 1 | 3 | 10 | 20 | 50 | 200 | 1,000 | 100,000 |
|---|---|---|---|---|---|---|---|---|
| Bytes per miss, always in one request | 4,337 | 4,771 | 6,170 | **7,817** | 4,352 | 4,342 | 4,351 | 4,340 |
| Block index, B per key | 0.063 | 0.064 | 0.087 | 0.13 | **0.18** | 0.098 | 0.071 | 0.063 |

A bucket key of about one block reads two, since a boundary does not resolve its inside. A second byte could, but these devices serve 8 KiB about as fast as 4. With a few blocks per bucket key, the index needs more than its pool of 0.14 B
per key unless the rows compress; a miss beyond the pool then takes a second read. A scan of a bucket key still reads every run.

`IndexMemoryBenchmark` at 0.75 B of heap per key gave 1.07 reads per miss over a whole merge cycle and 1.23 at most. Format 3 gave 1.08 and 1.23, with blocks four times as long.

## Results

| `large-index.yaml` | 0.3.0's format | Format 4 | Target |
|---|---|---|---|
| Device bytes read per write | 20.5 kB | 6.0 kB†; 5.5 kB with tier merges alone, and 6.6 kB during a merge into a base | 8 kB; goal 6 |
| Reads per miss | | 1.013 | |
| CPU per write | 49 µs, on a quieter machine and before the network thread | **53 µs†** | 35 µs |
| Lookup p99 | 3.5 ms | **4.7 ms†**, with 2.1% stolen; 1.5 to 2.8 ms in the intervals without | 3 ms |
| Preload, rows/s: first tenth; last tenth | 225,000; 48,000 | About 400,000 in both, sorted | Half |
| Index on disk | 6.9 GB | 3.3 to 4.1 GB | |

† One run of 60 s on an otherwise idle machine.

In a closed loop on half the keys, the node made 61,000 writes/s and 10,000 lookups/s at 37 µs per write. `fio` made 85,000 and 100,000 reads/s on that disk before and afterwards, so that is 72 to 85% of the device's bound.

## CPU time: what stands in the way

**Shorter reads saved almost no CPU time,** which I had not expected. A read costs the same at 4 KiB as at 16, and the rest is per wake-up: at 25,000 writes/s in requests of 20, the node made 13,400 context switches per second, and everything ran on cold caches.

| Change | Submissions/s | Fsyncs/s | Context switches/s |
|---|---|---|---|
| Format 4 alone | 6,100 | 1,140 | 13,400 |
| A round delays the next by 0.2 ms per read, up to 3 ms; the queue is refilled at half | 5,400 | 600 | 9,800 |
| Fewer than 16 reads of writes wait for the earlier ones | 3,300 | 640 | 9,000 |

The first step took the shards from 36 to 31 µs and the WAL from 6.7 to 5.0, and added 1.3 ms to a typical write. The second was within the noise. A shard with many buckets already has long rounds, so neither matters there.

| µs per write, from a profile of 59 in all | |
|---|---|
| `io_submit`, which is `fio`'s cost at this rate | 10.4 |
| Searching: filters and boundaries 3.5; copying, verifying and decoding a block 3.1 | 6.6 |
| Completing a read | 1.8 |
| The shards' `epoll` and wake-ups | 5.7 |
| The rest of the shards: evaluation, the log, puts | 10.1 |
| The network thread; WAL syncs | 8.6; 6.2 |
| Flushes and merges; tiering and history; the compiler, the collector and the rest | 2.4; 3.1; 4.2 |

Without any cost of searching, a write would still take over 45 µs at this rate. Reaching 35 needs fewer wake-ups per request, on the network thread too. Longer rounds would do that, but a write with a read waits for two of them.
Overlapping the cache misses of a whole batch's searches might save 2 µs, and was not built. The workload's heap has no huge pages, since it sets no `-Xms`.

A later profile on a busy machine, at 10 million keys and 61 µs in all, agreed. The shards took 33 µs, of which `io_submit` was 9.6, `epoll` 3.7, the filters 2.0, and finding, copying and decoding a block 3.5. The network thread took 7.7 and the WAL 5.6. Nothing was changed.

The last run for release 0.4.0 shared its 4 cores with the generator, on a busy machine. It took 59 µs per write: the shards 30, history 10.4, the network thread 5.0, the WAL 4.4, and flushes and merges 4.5.
The process read 8.2 kB per write from the device, which includes history's files and the merges after the preload; these were not counted apart. The preload's last tenth was no slower than its first.
The shards alone thus still take nearly the whole target.

## Bulk loads

A change carries its old row, so even a new key must be proved absent.

| Option | Verdict |
|---|---|
| Filters for all keys | They need 1.25 B per key, which is more than the heap. |
| The caller states that its keys are new | Rejected. A wrong statement would put wrong before-images in the changelog for good. |
| Sort chunks that fit in memory | Rejected on paper. A chunk of a thirtieth of the table has about one key per block. |
| The client sorts the whole load by sort key | Chosen. Each run knows its lowest and highest key, so a sorted load of new keys reads nothing. Searches of one block share a read, which covers a table that has rows. |

The server has no special mode, so every guarantee of a write holds. It is an option because it changes the order of different keys in the changelog, and needs temporary space.

| `import` of 8 million rows (1.3 GB of CSV), `index.memory=16MiB`, one run each | Seconds | Reads per row |
|---|---|---|
| In file order, into an empty table, beside the table of the next rows | 144 | 1.46 |
| `--bulk` into an empty table, of which sorting took 14 s | 38 | 0 |
| `--bulk` over the same keys | 45 | 0.06 |

With thousands of buckets, few rows of each are in flight, so fewer share a read; that was not measured. `bench` sorts its keys in memory with `BulkLoad.computeSortKey`. An unsorted load is still bound by random reads.

## Restarts and failovers

A start reads one directory per run, which has 12 B per 2 MiB of blocks: 60 MB for 10 TB (computed). Block indexes and filters follow in the background, the shortest first, because each saves about one read whatever its length.
Until then a miss reads an index page and a block of every run. On a node of 10 TB they are about 13 GB, or 10 to 30 s of reading (computed), so the node takes no leadership before it has them, unless no other replica is ready.
**A sole replica of that size therefore answers at once, but misses the limits for that long.** Followers keep all of it in memory, so a failover loads nothing.

`LargeReplicaBenchmark` with 100 million rows (20.7 GB) answered 8.1, 4.2 and 4.9 s after its three starts. Lookup p99 was 53, 93 and 71 ms in the first 8 s, and 8, 8 and 113 ms in the next, on overloaded cores.
A second run on a less busy machine answered after 7.3, 2.9 and 3.5 s, with 17, 5.8 and 49 ms and then 12, 2.1 and 3.2 ms. So **one of three starts met the target of 10 ms.**
A call with 100 random keys then took 1.5 ms at the median, and one with 1,000 took 11 ms. Absent keys took 0.4 and 1.3 ms, because that heap holds the base's filter; without it, each takes one read.

`large-index-faults.yaml` found no violation through a kill, a pause and a wiped disk, nor in a second run that killed the receiver of a compressed copy. Neither did `index-copy.yaml`, whose 10.3 GB of rows take 3.6 GB on disk, and were copied in 64 s on overloaded nodes of two cores.
That run preceded [compressed copies](index-compression.md#copies), and missed the latency limits before, during and after the copy.

### What stands in the way of 10 ms: the interpreter

A p99 of 10 ms over 20 s at 10,000 lookups/s allows 2,000 slower lookups. With 30 million rows (6.2 GB) on 4 shared cores, two restarts had a p99 of 13 and 16 ms. Their first second had 2,203 and 2,888 slow lookups, and the other 19 had 523 and 383.
One later period of 20 s had stalls of up to 0.9 s, which were not traced.

In a profile of the first 0.7 s, the shard was busy all the time, and 110 of its 162 samples were in the interpreter. The replay runs no lookup, no evaluation and no read of a block, so none of those is compiled when the first requests arrive.

**Wrong guess:** that the first-tier compiler was the limit, since it waited for its one core longer than it ran. Four restarts each, in rotation:

| Layout | Slow lookups in the first second | Seconds until the first lookup |
|---|---|---|
| Pinned from the start | 3,448; 2,384; 1,454; 4,504 | 7.0; 7.7; 8.6; 7.7 |
| That compiler may use all cores | 2,831; 3,587; 880; 756 | 6.3; 9.3; 7.1; 7.2 |
| Nothing pinned | 2,460; 4,243; 1,221; 2,550 | 3.7; 5.8; 4.9; 5.4 |

The slow lookups are within the noise. But pinning delayed the start by nearly 3 s, so [it now begins when the node is ready](thread-scheduling.md#a-start-on-one-core).
Synthetic requests before the first answer would compile that code, and delay a sole replica's first answer by about as long as it is now slow. They were not built. With more replicas, [leadership returns gradually](warm-up.md).

## Direct I/O

Below the memory outside the heap, the page cache spares the device its reads. Above it, the cache only costs CPU time and thread handovers. So a shard compares its files with its share of that memory, or of `index.memory`,
whenever it creates one, and each file has a handle of both kinds. The worker threads no longer submit batches of their own; they take only what the loop cannot.
