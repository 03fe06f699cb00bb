# Compaction and bases of small buckets

## Problem

Compaction turns files of scattered buckets into files of contiguous ones. The first version read its
input in output order: all slices of bucket 0, then those of bucket 1. At the design load that is
right, because a bucket has its own row groups in each tiered file. In the reference workload at 75,000
writes/s, compaction and bases took 30 CPU s in a run in which tiering took 26.

It failed on a slow table with many buckets, where the buckets share row groups. Every slice then
fetches and decodes a whole row group. I found it by reading how row groups end, and confirmed it with
120 files of 4,000 buckets (2.2 million changes, in memory, shared machine): bases for 256 buckets and
one compaction did not finish in 200 s.

## Options

| Option | Result |
|---|---|
| One bucket at a time | Over 200 s |
| Chunks of up to 250,000 rows, read in file order and sorted by bucket in memory | Bases 0.5 s; compaction 2.6 s and 2,164 blob requests |
| An external sort on local disk | Not built: tasks would need a disk and its budget. |
| Copying row groups without decoding | It does nothing for shared row groups. See below for the others. |

## Choice

Chunks. A chunk that outgrows 64 MiB is halved and read again, so large rows cost time and not
memory. A large bucket is a chunk of its own, and is streamed as before.

Each chunk still decodes a row group of every input file. So files with small ranges are compacted 256
at a time, not 10,000, and their output is compacted again later. That rewrites a slow table a few
times more.

## Copying pages

Decoding and compressing again cost more than tiering itself. Copying whole row groups would keep groups of 350 KB to 1.4 MB for 18
months. A column chunk is only a sequence of pages, so the pages of several row groups are joined into chunks of the usual size
instead. Two kinds of page are decoded and encoded again: those that refer to their chunk's dictionary, and those with another codec
than the chunk that they join. Both are the cheap, narrow columns.

| CPU ns per change, median (range) of 9 alternating rounds | First process | Second process |
|---|---|---|
| Encode again | 2,144 (2,030–2,576) | 2,551 (1,959–2,978) |
| Copy pages | 92 (76–103) | 128 (100–159) |

Spark, PyIceberg and `lodestar sql` returned the same sums over 13.2 million changes in such files.

Bases still decode every page that has a live row, which with Zipf 0.75 is nearly all of them. Writing them less often would not lower
their cost per change until most old pages were dead, at about three million changes per bucket of 100,000 rows (an estimate), and
would triple the cost of scans. Their threshold stayed. Compaction and bases together took 0.61 µs per change in a run of 72 million.

## What remains of the 0.8 µs per write

One thread ran both tasks on 4.9 million changes of the reference workload, in 6 buckets of 100,000 keys, from a directory. These are its CPU times in nine warm rounds of three processes, on a busy machine.

| Task | CPU ns per change | Bytes written per change | Where the time goes |
|---|---|---|---|
| Compaction | 113 to 176 | 95 | About half in the kernel's reads and writes, with the verifying read, and a quarter in copying pages |
| A base after 8.5 changes per row | 293 to 400 | 8 | 45% in Zstandard's decompression, and 20% in its compression |

Neither was reduced.

| Idea | Result |
|---|---|
| Write each column chunk as it ends, and not a whole row group | Built and removed: 126 to 184 ns for compaction, and 309 to 380 for bases. |
| Leave tiered ranges of 4 MiB uncompacted | Not built. It would save 95 of the disk's 873 B per write on three nodes, whose 200 buckets are that busy. But 4,000 buckets at 1.5M writes/s have ranges of 1 MB, so only the benchmark would gain. |
| Write bases from a replica's index | Not built. It avoids decoding replaced rows, but an audit would then compare the index with itself. |

A change is thus copied once and decoded once. Less needs a format whose pages can be skipped by row, or a store that joins objects itself.

## Levels

One compaction left an extrapolated 235,000 segments on 50,000 buckets, because it counted files and never joined small ranges. The scale test fabricated
its files, and so could not see that. Results are now compacted again, 16 at a time, until their ranges are large or few (c19ed070). The test runs the real
policy on computed counts, since 18 months have 9 million commits, and a second test compares that summary with real commits.

[2 PB](component-benchmarks.md#metadata-at-2-pb-simulated) now take 268 segments on 4,000 buckets and 390 on 50,000. The price is that a change is written 2 to 5 times, more often the
less its bucket receives.

**What the short test missed:** it planned only old days. At 547 days on 50,000 buckets, planning the newest day had not ended after about 25 minutes. The
indexes of that day's segments exceeded the cache of 64 MiB, and a plan visits them in turn for each bucket, so each was evicted before its next use. On 4 days, the plan takes 70 requests with 128 MiB
as with 256. The cache is now 1/32 of the heap. The short test now plans the newest day too, but passes with 64 MiB, so only the full run shows this fault. Planning by segment would not replace that: a response holds only 5,000 slices, so that day takes about 250 of them.

**Open:** at low rates, bases write 10 to 41 bytes per byte of changelog, against 1.05 for 2 PB on 4,000 buckets.

## Surviving an election

The head records each compaction, and each task stores its result in the blob store. A new controller leader issues the same tasks, and those with a stored result
return it at once.

## Details in release 0.4.0

### Maintenance

The controller hands tasks to the nodes with `worker=true` or, if none is running, to the storage
nodes; from 32 nodes on, not to its own. A node runs one task at a time on one thread. Bases, collections and small compactions get every other turn, so thousands of them delay no repair or restore. The task of a node that fails goes to another. On a
storage node, compaction writes at most 64 MiB/s, or its share of three times the rate at which the table
was tiered if that is more. Each level has one compaction at a time, and those above the first use a quarter of the nodes. The head records
them, so after an election they continue with the files that are finished.

| Work | When | Effect |
|---|---|---|
| Compaction | The tiered files reach 32 MiB per bucket or 10,000 files (256 if a bucket has under 128 KiB in each), or are `history.compaction-interval` old | Rewrites them as files of `history.file-size` with contiguous buckets and offsets. The pages of buckets with 4,096 changes or more per file are copied without decoding. |
| Further levels | 16 results of one level exist, or they reach 32 MiB per bucket or span a day | Joins them, so that each bucket has one range per day in them. A result is final once its ranges average 16 MiB (1 MiB if that makes at most 200,000 a day) or it spans 12 hours. A final segment is rewritten if that quarters its files or its small ranges. |
| Base | A bucket's new changes reach 1 to 1.5 times (by bucket number) the greater of its rows and `history.base-min-changes`, and as many times the bytes of its base. Or it has any, and its base has at most a million rows and is older than `history.base-interval` per 50,000 of them. | Writes the bucket's live rows. A scan starts at the newest base at or below its offset. |
| Pruning | With each new base | Drops an older base if a scan without it reads at most four changes per row (or four times `history.base-min-changes`), or the bucket has more than 32. |
| Retention | A base becomes older than the table's retention | Verifies that base, moves the bucket's earliest offset to it unless that would pass the newest [published cut](../docs/concepts/transactions.md#published-cuts), and drops the files that are wholly below the earliest offsets. Files that are being compacted go afterwards. |
| Collection | About every 1.25 plan lifetimes, if the table had a commit | Deletes objects that no commit and no restore references. Garbage lives for 1 to 2.5 lifetimes. |
| Purge | When a [dropped table](../docs/operations/restore.md#drop-a-table) expires or is purged | Deletes the table's markers at once. Its directory goes after a plan lifetime, which backups in progress need, once no restore pins it. |

Only collection and purges delete a table's objects, except that a restore's failed copy task deletes its own uploads. Collection deletes nothing if it cannot read all
of the metadata, and ignores objects whose names it does not know. It keeps the inputs of a compacted file that is missing.
