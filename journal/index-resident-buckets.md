# The index's cost when all rows fit in memory

## Problem

At 600,000 writes/s, twelve cores have about 14 µs per write, and the index was to take under 3.5 µs
of that: a put on each of three replicas, and 1.2 probes. In a server's profile it took 13% of the
CPU, half on the event loop and a quarter each in flushes and merges. The merges served no lookup,
because every row was cached.

## The hardware

Random reads of a 4 GiB region, in a VM whose host probably uses small pages (shared machine, two or three
runs each):

| ns per access | Dependent | Batches of 32, one line | Batches of 32, four lines |
|---|---|---|---|
| Heap that grew on demand (7% to 50% in huge pages) | 605–793 | 116–119 | 202–224 |
| Heap with `-Xms` and pre-touch (one run) | 501 | 88 | 139 |
| Off the heap, huge pages | 454–491 | 57–71 | 78–160 |

Shenandoah gives huge pages only to the initial heap. A first touch of memory took 2 to 3 ms per MB.

## Changes

`IndexBenchmark` with one shard's share of the `memory` profile: 10 million keys, 300,000 puts/s,
160,000 probes/s, 45 s after 45 s of warm-up. Each row adds one commit to the row above. All versions
ran at the same time on separate cores of an otherwise idle machine, three times, changing cores each
time. CPU is in ns.

| Version | Loop per put | Flush and merge per put | Per probe | Bytes written per put | Disk bytes per key |
|---|---|---|---|---|---|
| Start | 646, 620, 660 | 533, 483, 504 | 402, 376, 407 | 279, 276, 274 | 313, 312, 320 |
| Resident buckets: delete runs, do not merge | 691, 708, 739 | 515, 447, 437 | 386, 390, 416 | 239, 245, 235 | 459, 422, 452 |
| Prefetch only the lines that are read | 616, 634, 662 | 394, 429, 430 | 356, 354, 369 | 217, 245, 234 | 421, 422, 451 |
| Counting sort of dirty rows | 575, 633, 641 | 482, 385, 367 | 328, 361, 355 | 212, 245, 233 | 488, 421, 450 |
| 2,048 table segments, not 256; more spare chunks | 612, 598, 672 | 436, 364, 375 | 354, 352, 371 | 245, 245, 233 | 421, 424, 450 |
| Flush past the page cache | 614, 639, 655 | 237, 298, 292 | 350, 351, 360 | 197, 229, 231 | 469, 440, 443 |
| Write buffer of 1 GiB, not 512 MiB | 578, 591, 573 | 176, 268, 264 | 346, 346, 363 | 125, 195, 195 | 448, 463, 463 |

Per write, the start cost 4.0, 3.8 and 4.0 µs, and the end 3.0 and 2.9 µs in the second and third run.

**The first run is not comparable.** Eight benchmarks shared the device, and four versions applied backpressure: the last two
reached only 243,000 and 259,000 puts/s. A direct flush has one write in flight, so it probably lost to the deep
writeback queues of the others.

## Wrong guesses

- I expected resident buckets alone to halve the background CPU. They saved none: the merges went, but each
  row that is stored again costs a random read and a page cache write, and the loop pays 70 ns more. They
  saved 13% of the writes for 40% more disk. The gain came afterwards: with no merge to read
  the runs, a flush can bypass the page cache, which the index then does not use at all.
- More table segments did not shorten the longest step measurably. 99.99% of the steps of 64 puts took under 0.2 ms,
  and the longest 2 to 3 ms, in every version. The cause of those is unknown. The change stays because a rehash
  otherwise grows with the cache.
- I suspected that the headers of 300 aligned chunks collide in the TLB. With 16 larger arrays, an access took only 10% less.

## Options not built

| Option | Why not |
|---|---|
| The cache off the heap | It would save about 40 ns per access, 0.3 µs per write, but every probe would copy its row, and the memory settings would change. |
| Update clean records in place | Row lengths vary, and a flush needs the old image until it is written. |
| Write a whole bucket from memory instead of merging | The cache has no list of a bucket's clean rows. |

## Choice

All of the changes. The price is disk: a resident bucket then took about twice its rows, and at most four
times. The tests restart and cut power while generations are being deleted.

## How often to flush

A flush stores every row that has changed since the last one, and those that the cache has moved, so fewer flushes store fewer rows. `IndexBenchmark` ran a quarter of one shard of the `memory` profile, with compressed runs:
2.5 million keys, a cache of 1,175 MiB and a new hot set every 15 s. The sizes below are scaled to a whole shard. Each row is one run of 120 s on a busy machine, and all but the first ran at the same time.

| Write buffer; puts between flushes | Flush CPU per put, ns | Bytes written per put |
|---|---|---|
| 1 GiB; 0.7 GiB, which `wal.retained-size=1GiB` forces on two shards | 655 | 92 |
| 1 GiB; 1.5 GiB (before) | 509 | 77 |
| 1.5 GiB, a third of the cache; 3 GiB (chosen) | 425 | 62 |
| 1.8 GiB; 4 GiB | 374 | 53 |
| 2.3 GiB; 6 GiB | 338 | 45 |

A write is three puts, so the choice saves 0.25 µs and 45 B per write. A restart replays up to twice as much. A profile of one restart showed about 1 µs of the shard's CPU time per replayed put, so 3 GiB take at least 13 s instead of 7 (extrapolated).
At a load average above 70, two restarts with about 5 million puts on two shards stalled requests for 26 s. The last two rows would leave no room for the rows that change during a slow flush,
and would need more WAL than the default retains. **A small `wal.retained-size` costs CPU time and disk writes,** because the WAL asks for a flush before it deletes a segment.

## Storing a moved row only every second time

A third of the flushed rows had not changed: eviction had moved them, and made them dirty so that their old runs could be deleted. The first move now leaves a row clean, as a *survivor*, and its run stays.
Most survivors are replaced by a put before eviction reaches them again, and only the others become dirty.

The same benchmark, one run each. The two versions overlapped for most of their time, on a machine that was busier than for the table above.

| Puts between flushes | Flush CPU per put, ns | Loop CPU per put, ns | Bytes written per put | Disk bytes per key |
|---|---|---|---|---|
| 0.7 GiB: before; after | 822; 638 | 919; 944 | 94; 73 | 203; 292 |
| 3 GiB: before; after | 585; 443 | 922; 990 | 64; 47 | 202; 284 |

That is 0.2 to 0.5 µs and 50 to 60 B per write. The loop may lose a little, because a put cannot overwrite a survivor in place. The runs take 40% more disk, which a restart reads to warm the cache, and their filters take 1.5 B more per key.

Updating clean records in place would remove nearly all moves. It was not built: a chunk that any put can make dirty is never evictable, so it needs another way to free memory and to supersede runs.
