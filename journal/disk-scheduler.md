# One scheduler for the disk

**Problem.** Flushes, merges and deletions each slept for a time computed from the past load. After a burst, a flush that had run ahead slept for seconds while the
next write buffer filled, and the shard then stalled for 4 to 6 s. Nothing limited the reads of merges and compaction, the zero-filling of WAL segments or the deletion of
blob files, and [no run of ten minutes](main-job.md#runs-of-ten-minutes) met the write limit in every minute.

## What delays an fsync

Six threads each overwrite 35 MB/s and call `fdatasync` every 2 ms, like the WALs of three nodes. Three more do the background work. One run of up to 2 s per row, in C, on a quiet VM
with one virtio disk, ext4 with `discard`, and a readahead of 8 MiB. "A quarter" means that each thread pauses for three times the duration of its last request.

| Background work | Fsync p99 at full speed, ms | MB/s | For a quarter of the time, ms | MB/s |
|---|---|---|---|---|
| None | 0.8 | | | |
| Buffered reads of 256 KiB, with readahead | **135** | 766 | **21** | 1,596 |
| The same without readahead | 2.5 | 1,323 | 1.1 | 443 |
| Unlinking three files of 500 MB | **124** | | | |
| Truncating them by 4 MiB | 5.9 | 5,774 | 3.6 | 1,639 |
| Truncating them by 1 MiB | | | 9.2 | 1,137 |
| Buffered writes, an fsync per 2 MiB | 5.3 | 491 | | |
| Buffered writes, an fsync per 512 KiB | | | 1.4 | 276 |
| Buffered writes, `sync_file_range` per 256 KiB | 2.1 | 1,067 | 1.0 | 336 |
| Direct writes of 256 KiB | 3.1 | 1,371 | 1.4 | 416 |
| Direct writes of 1 MiB | | | 2.5 | 777 |

The size of a request matters far more than the rate. Pauses cannot repair readahead, which is why the pacers and a slower compaction had not helped.

## Design

| Question | Choice | Alternatives |
|---|---|---|
| What is shared? | Time, as measured per request | Bytes or operations need a model of the device, and leave out the CPU time of a step. |
| How does a job wait? | Its steps are tasks that the scheduler starts, so the simulator runs it. Only the writers of a blob directory block. | Blocking in every file call is simpler, but the simulator runs tasks one at a time. |
| Do WAL syncs and lookups queue? | No. Their recent activity only lowers the background's share. | Holding a write's read behind a lookup's is [already done](index-latency.md) by their queue depths. |
| How is readahead avoided? | `readahead(2)` for exactly the range, before a buffered read | `POSIX_FADV_RANDOM` needs the channel's own descriptor. Direct reads would miss data that is in the page cache. |
| How does CPU weight rise? | Threads at nice 10, 5 and 0, chosen per task by the backlog | A thread cannot lower its nice value without a privilege. |
| Backpressure | Writes are admitted as the late flush or merge advances | A computed delay per write is another pacer. |

Zero-filling is the one job whose backlog never reaches 1. At high rates it would write every byte of a growing WAL twice, and appending to a new file costs less.

## Results

The scheduler is commit `527b3de`. Its parts were not measured separately in the server; the table above has each one's effect on an fsync.

A load that steps between 4,000 and 32,000 writes/s of 1 kB rows, on one shard with a row cache half the size of the table, had a longest stall of 65 ms in two minutes
(one run, on a busy machine).

The main job ran at 250,000 writes/s on 5 million keys, with compaction, bases and the deletion of blob files all within 85 s. The commits alternated on one VM.

| Worst write p99 in a window of 5 s, ms (seconds that the host withheld from the vCPUs) | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `6854fb4`, with the pacers | 389 (439) | 1,376 (5) | 20 (2) |
| `527b3de` | 138 (340) | 59 (147) | 170 (222) |

This proves no gain: the host disturbed four of the six runs, and all three of the scheduler. On a quiet VM with 3 million keys, the device's mean time per flush stayed between 0.13 and
0.19 ms in every window, through compactions, bases and deletions of 250 MB/s. Write p99 was 18 to 35 ms there, with or without that work, while the shards were 80% busy.
The scheduler's own thread takes 0.2 µs per write.

## What did not help

| Idea | Result |
|---|---|
| `SCHED_IDLE`, nice 19 or slices of 0.5 ms for background threads; slices of 0.1 ms for WAL threads | In a model of a node's two shared cores, in C, an fsync's three wake-ups had a p99 of 1.4 to 2.0 ms under every policy (three rounds, busy machine). Not built. |
| Two zero-filled spares | Removed before the commit: one suffices once its refill starts at the roll, and takes less space. |
| Fewer bytes per write | Not built. The index writes about a third of them, partly rows that the cache copies forward. Storing those only every few passes would save at most a quarter of that third (estimated), and double the index's files. |

## Handovers under saturation

In two minutes of `write-only`, the rate was 437,000/s with a write p99 of 7 s. One shard was 96% busy and did nine times the leader's work of another, which suggested that buckets had been handed over. Later runs logged that:
a shard whose syncs were slow for a second gave its buckets to peers that had no CPU time left, and they return only over a minute. Since `47c411c`, a shard that is over 70% busy reports syncs of at least 12 ms, so its peers hand over only from 48 ms on.

Runs of 40 s from the warm-up's start, on 5 million keys, in this order:

| Build | 0.2.0 | Before | 0.2.0 | Before | After | 0.2.0 | After |
|---|---|---|---|---|---|---|---|
| Upserts/s | 614,000 | 465,000 | 472,000 | 434,000 | 667,000 | 600,000 | 457,000 |
| Handovers | 3 | 2 | 4 | 3 | 2 | 4 | 1 |
| Stolen, per 5 s | | 2 to 16% | | 3 to 12% | 0% | | 3 to 14% |

**They show no gain.** The remaining handovers followed syncs of 173 to 366 ms, so this VM's device really stalls, and the rate of every build fell as the run went on. The one better run had a quiet host.

## The shares of release 0.4.0

One scheduler per node divides the device's time. Foreground requests never wait in it. Background work takes turns in requests of
256 KiB, without kernel readahead or large writebacks, and files are freed 4 MiB at a time. Each background queue gets its shares relative to those of the
foreground classes of the last 20 ms, and so all of an idle device. Only the time for which a request blocks counts, not its computing. Its shares are divided by (1 − backlog)², and no request waits more than 50 ms for its turn.

A device can be slower for seconds at a time, as when its write cache is full. The scheduler takes the device as congested for 100 ms after a WAL sync that lasted 4 ms more than twice
the fastest recent one. Meanwhile each background queue pauses for 500 ms × (1 − backlog)² between requests, so that the WAL gets nearly all of the device until the other work becomes urgent.

| Class | Shares | The backlog is 1 |
|---|---|---|
| WAL syncs; reads of lookups | 100 each, foreground | |
| Index reads of writes; WAL reads | 50; 25, foreground | |
| Copying an index to or from a peer | 2,500 | Never |
| Reading an index for an audit or the cache; reading history for a rebuild | 100 | Never |
| Tiering to a directory | 25 | When a round lasts until the next is due |
| Zero-filling and recycling WAL segments | 25; 60 while there is no spare file | Never: the WAL then appends to a new file |
| Index flushes | 15 | When the next write buffer is about to throttle writes |
| Compaction, bases and audits in a directory | 15 | After 15 minutes of compaction and bases without a pause |
| Index merges | 8 | At 48 runs in a bucket, or twice the data that starts a merge |
| Freeing deleted files | 8 | At 1,024 files, or half of the free space |
