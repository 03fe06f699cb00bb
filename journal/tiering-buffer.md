# Tiering from memory

## Problem

A tiering round read each bucket's changes back from the WAL. An entry has about three changes, and a bucket's entries are scattered
over the shared WAL, so that took one `pread` and several allocations per entry. The round then encoded up to 256 MiB at once: over a
second of one core, every few seconds.

## Options

| Option | Assessment |
|---|---|
| Larger WAL reads that serve many buckets | Not built. Two thirds of the WAL belong to followers, and the burst would remain. |
| Keep the committed batches until the round | Not built. It saves the reads, but holds 280 B per change and keeps the burst. |
| Keep them until a bucket has a page, and compress that at once | Built. It holds 94 B per change, plus half a page per bucket. |
| Make each such page a row group of the file | Not built. Four times as many row groups make footers, which every reader parses, four times as large. |

The buffer is only a cache. The controller's accepted offset still decides where a file starts, and what the buffer lacks comes from
the WAL. So it needs no recovery: it is dropped with the leadership or the epoch. The simulator draws buffer sizes from 0 to 2 MiB and
pages from 256 B, so that both sources and the gaps between them occur.

A round leaves a young partial page for the next file. Taking all of them would encode half a page per bucket in a burst, and then
fill all pages in lockstep.

## Measurements

Three alternating runs of 20 s at 200,000 writes/s with four cold readers and `tiering.interval=7s`, on a machine that ran nothing
else. The first side is the same build with `tiering.buffer-size=0`. CPU time is in µs per change, by thread.

| | Tiering threads | WAL readers | Sum | Lookup p99 of each 5 s, ms |
|---|---|---|---|---|
| From the WAL | 2.02, 1.67, 1.68 | 0.70, 0.69, 0.68 | 2.72, 2.36, 2.36 | 3.9–6.6, 3.2–10, 5.2–6.8 |
| From the buffer | 1.75, 1.79, 1.60 | 0.20, 0.18, 0.16 | 1.95, 1.97, 1.76 | 5.7–14, 3.1–4.3, 2.2–4.5 |

The gain is 0.4 to 0.8 µs, and the shards' CPU time showed no increase beyond its noise. Lookup p99 was lower in two pairs and higher
in the first, during which the host took the most CPU time from the VM.

**The goal of 1 µs was missed.** Zstandard alone takes 0.86 µs when neighboring cores are busy; see [the writer](parquet-writer.md).

**Wrong guess:** I expected retained batches to be as cheap to encode as freshly read ones. They are scattered over the heap and have
left the caches, and a seventh of the encoder's time was cache misses. Loading 32 batches ahead with independent reads took scattered
batches from 1,306 to 1,091 ns in 21 alternating rounds on a loaded machine, and from 1,726 to 1,616 ns in 9 on another.

**Wrong guess:** a short interval undoes half of the smoothing. In the runs above a page took 3.7 s to fill and could wait only 1.2 s,
so about half of the encoding still happened in the round. At 7,500 changes per bucket and second, the round had a sixth of the CPU time.

## Many small buckets on a busy machine

With 2,000 buckets on three nodes, a load average of 40 to 70 and `history.plan-lifetime=10s`, the lag grew for the whole of two runs, to 46 and
56 s. The tiering threads had run for 0.5 s and waited 13 s for a CPU: a file took one round trip to a shard per bucket, and a low-priority
thread waits after each. One log showed a file that outlasted the plan lifetime and was refused. Reading up to 64 buckets ahead kept the lag of the same run
at 9 to 17 s.

## When a round exceeds the buffer

On [60 machines](fleet-runs.md#second-attempt-on-disk-correct-but-overloaded-at-half-the-rate) with heaps of 1 GiB, history lagged by 361 s, rising by a second per second. A round had 85 MB, and the buffer 33 to 50. Four things added up:

- Each entry that the buffer lacked took a `pread` of its own, one at a time.
- A full buffer took a few batches whenever a page left it, so each bucket had many gaps. Each gap caused a read of up to 1 MiB, of which only the gap was used.
- A file took one bucket after another, so the last bucket waited for the whole backlog.
- A deposed leader went on with its round, and its files conflicted with its successor's.

| Option | Assessment |
|---|---|
| A larger buffer, or a shorter interval | Moves the limit, and does nothing for the backlog of an outage or a failover. |
| Compress partial pages under pressure | Not built. It gains a factor of three at most, and makes small row groups. |
| Start a round once the buffers are half full | Chosen. The largest tables start first, and only those with at least 1 MiB. It costs more files on a small heap. |
| Refill the buffer from the WAL | Not built. Live changes and the backlog would compete for it. |
| Each file reads one window of the WAL for all of a shard's buckets | Chosen. |

A window has the oldest missing changes, up to a 32nd of the heap over all tiering threads, and 4 to 64 MiB per file. Its end is a time, which a binary search finds from the logs' samples, so its entries are neighbors in the WAL.
Equal fractions of each backlog would be simpler, but drift apart where rates differ. The WAL sorts the reads that one task starts by position, and joins them while the gaps average at most 4 KiB.
The buffer now refuses a bucket after a gap until its pages are taken, so a file needs one window at most. A shard's only bucket still fills a file from several.

| `TieringCostTest`, simulated; a buffer of 8 s and an interval of 20 s | Before | After |
|---|---|---|
| Steady load of 22,500 writes: reads of the WAL; bytes; files | 12,820; 29.8 MB; 9 | 108; 1.7 MB; 30 |
| A blob outage of 50 s, and 35,000 writes in all: the same, from its end | 24,365; 57 MB; 3 | 2,062; 139 MB; 21 |

A pass also reads the followers' entries, so it takes more bytes than exact reads from the page cache, and fewer from a device.

Three real nodes with `memory.budget=160MiB` shared 4 cores of a busy machine, at 15,000 writes/s on 240 buckets for 190 s, with a blob outage of 50 s. The WAL was dropped from the page cache every 2 s. One run each:

| | Before | After |
|---|---|---|
| `pread` calls; their CPU time | 9.3 million; 58 s | 111,000; 5.4 s |
| Bytes from the device | 8.0 GB | 2.4 GB |
| Changelog files | 40 | 222 |
| Reads of the WAL ended | Not within the run | About 40 s after the outage |
| Failed requests in the last minute | 6%, not traced | None |

Two runs with the checker added a kill 5 s after an outage of 60 s, with `memory.budget=64MiB` on 2 shared cores. Neither found a violation.
At 3,000 writes/s on 60 buckets and without the optimizing compiler, no request failed, and the lag fell from 115 to 28 s within 50 s after the outage.
At 5,000 writes/s on 240 buckets, the three nodes got 0.8 cores together, half of it for the compiler. After the kill, writes timed out and the lag rose until the load ended, to over 159 s.

Rounds of different tables do not share a pass, so thousands of small tables still read the WAL entry by entry. The fleet's run has not been repeated.

## Other bursts

These three follow from arithmetic. Their effect on latency was not measured separately.

| Burst | Change |
|---|---|
| One fsync of a file of 90 to 512 MiB, ahead of the WAL's on the same device | A local blob file is synced every 2 MiB. |
| Compaction copies 6 GB at the disk's full speed | Storage nodes limit it to three times the tiering rate, and at least 64 MiB/s each. |
| All buckets reach a million changes, and so a base, at the same time | Their thresholds are spread from 1 to 1.5 times that. |
