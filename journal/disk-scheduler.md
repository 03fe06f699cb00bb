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

RESULTS
