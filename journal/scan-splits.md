# Scans of large buckets

## Problem

A split held the bitmaps of replaced versions for 32 buckets: an estimated 3 GB at 50 GB per bucket. Its first row followed a pass over all their
changes, which every retry repeated, and one bucket could not use two threads.

## Design

Splits are sized by rows plus changes, and a large bucket is divided by version (5c578477). Bases and changelog files are in version order, so a part reads only
its own rows. It must still read `_previous_offset` of all later changes, since any of them can replace one of its versions. A reader whose set outgrows its memory
narrows its window of versions, and repeats that pass for the next window. Both passes keep their position across plans.

The set has a Roaring bitmap's layout. Versions arrive in random order, so a sparse block is appended to and sorted once, where a sorted list would shift
half its elements per insertion.

It was compared with RoaringBitmap 1.6.30 behind the same two methods: random additions, half of them skewed to recent versions, and then a query of every version in order.
The library's additions were buffered and merged with `bitmapOfUnordered` and `or`, and its queries used an iterator. CPU milliseconds of three rounds on a busy machine:

| Versions; replaced | `SupersededVersions` | Roaring, with a buffer of 4 MiB | With 64 KiB |
|---|---|---|---|
| 1 million; 30,000 | 5.0–5.7 | 3.2–3.4 | 3.4–3.7 |
| 100 million; 1 million | 439–484 | 202–232 | 372–429 |
| 100 million; 5 million | 569–722 | 427–584 | 2,043–2,333 |
| 100 million; 50 million | 1,351–2,745 | 2,218–2,293 | 9,065–10,833 |

Without a buffer, the library's additions alone took 1,054–2,078 ms and 10,285–14,800 ms in the last two cases. Its reported size was up to 12% smaller.
With the large buffer it saves up to 2.5 ns per version, which is 2% of the scan below. But each open bucket would need that buffer within a reader's memory, and the library has no limit in bytes,
which the windows need. So the class stays.

## Measurements

`LargeBucketBenchmark` at b57760b0: a base of 100 million narrow rows and 100 million later changes, in a heap of 1 GiB. It checks the count and a sum of the
95 million live rows. Three rounds on a shared machine, so only the bytes are exact.

| Reader | First row | All rows | Read |
|---|---|---|---|
| 1 thread, 256 MiB | 5.3–7.2 s | 12.8–17.5 s | 197 MB |
| The same, with 10 expired plans | 4.7–4.9 s | 11.7–13.5 s | 198 MB |
| 1 thread, 32 MiB | 1.7–1.9 s | 25.0–28.2 s | 840 MB |
| 4 threads, 85 MiB each | 0.6–0.7 s | 6.6–7.6 s | 507 MB |

Expiry costs under 1% of the bytes. Four threads are only twice as fast as one, because each repeats the first pass. Threads of one process could share it,
but a connector's splits run in different processes.
