# Why the index's files delayed the WAL

**Problem.** At 450,000 writes/s, write p99 was 19 to 23 ms with only the WALs on the disk, and up to 643 ms with the indexes there too, although those add a fifth of the bytes.
The suspects were bursts, new files, deletions on a `discard` mount, and the file system's journal. The expected fix was to preallocate and recycle the index's files.

All runs are from 32-core VMs with one virtio disk, and ext4 without a journal, which rules out the last suspect. Each table row is one run.

## No operation of the index is harmful

A C program overwrote six files at 400 MB/s in all, with an `fdatasync` every 8 ms each, like the WALs of three nodes. Six more threads wrote 200 MB/s with direct I/O.

| Beside the WALs (3 GB of files) | Duration, s | Sync p99, ms |
|---|---|---|
| Nothing | 8 | 1.0 |
| Overwriting 3 GB of files | 8; 45 | 1.4; 1.1 |
| New files; preallocated new files | 8; 8 | 1.3; 0.9 |
| New files, while the previous ones are freed 4 MiB at a time | 8; 45 | 2.5; 1.9 |
| Only freeing files | 8 | 1.6 |

A trace of the block layer during the main job agreed. It had about 33 delays of over 5 ms each second, and they fell on every kind of request: WAL data, index data, inodes, flushes and reads.

## The device stalls on volume

| Load | Sync p99 of each 5 s, ms |
|---|---|
| WALs of 3 GB at 400 MB/s; new files at 200 MB/s, kept | 2, 2, 2, 2, 2, 2, 2, 5, **23, 29**, 2, 2, 2, 2, 2, **11** |
| WALs of 15 GB at 400 MB/s; **recycled** files of 12 GB at 200 MB/s | 2, 2, **9, 31, 47, 12**, 5, 7, **14, 25, 28, 47**, 6, 2 |
| WALs of 15 GB at 260 MB/s; new files at 100 MB/s | 1, 1, 1, 1, **8, 9, 42**, 2, 2, 1, 1, **7, 14, 19**, 3, 2 |
| Growing WALs and new files | 24, 38, 26, 31, 24, 36, 7, 8, 6; the device took 475 of the 600 MB/s |

Once about 10 GB of distinct blocks are written, the device slows for 5 to 20 s of about every 35. That looks like the host writing back its page cache, which a guest cannot confirm. Short tests never reach that point, so they show gigabytes per second.
Recycled files stall just as new ones do, **so recycling was not built.** Hosts differ: another VM wrote 30 GB of new blocks at 1.0 to 1.4 GB/s, with one dip to 0.4.

In a stall the device can still carry the WALs, but not everything. So the index's fifth of the bytes decides whether a queue builds up.

## The change

The [scheduler](disk-scheduler.md) paced each background queue by the duration of its own last request. Most requests stay fast in a stall, and three nodes have about 15 queues, so background work kept 40% of the device's time.
It now watches the WAL's syncs instead, and background queues pause while those are queueing, until their backlog makes them urgent. A flush may also fall further behind before it counts as urgent; that was not measured by itself.

To make the stalls repeatable, a `blkio` control group limited the main job at 100,000 writes/s, which writes 170 to 185 MB/s, to 125 MB/s for 12 s of every 35.
The limit itself works in slices of about 100 ms. The first two builds alternated on one VM, and the third ran afterwards on another.

| Build | Write p99 of the minute, ms | Of the worst 5 s |
|---|---|---|
| Before | 2,589; 200 | 3,064; 737 |
| Pauses of up to 100 ms | 1,131; and a run with 26% stolen, discarded | 1,573 |
| Pauses of up to 500 ms (chosen) | 54; 78 | 78; 97 |

On the unlimited device, the only alternating pair had 3.5% and 18% of its CPU time stolen, and shows nothing. In three later [runs of five minutes](where-the-time-goes.md), each on another VM, the slowest 1% of writes waited 4.5, 4.7 and **107 ms** for their fsync.
The last wrote only 394 MB/s. So the change shortens the queue in a stall, but does not hold the write limit on every device. A run before it, at 280,000 writes/s, had 295 ms, with 3% stolen.

## What failed

| Idea | Result |
|---|---|
| A WAL that reuses its blocks within the host's cache: the newest spare first, `tiering.interval=3s` and 128 MiB retained | The stalls remained at 330,000 writes/s, with 118 to 238 ms in quiet windows, and flushes grew from 121 to 171 MB/s. Not committed. |
| Pauses of 100 ms | Fifteen queues still wrote more than the stalled device had left. |
| Sleeping through the whole pause | The simulator's test of bursts stalled writes for 0.9 s, because nothing noticed that a flush had become urgent. Its backlog now follows each put, and a paused queue is checked every 5 ms. |
| No background request while a sync is in flight | Not built. On a disk with a long latency and much bandwidth, a sync is always in flight. |

## What stands in the way

A write puts 1,450 to 1,750 B on the device: about 900 in three WALs, 370 to 520 in three indexes, 100 in tiered files, and the rest in compaction and zero-filling. At 600,000 writes/s that is about 1 GB/s, and these devices sustained about 0.5.
Pausing only moves bytes in time. **On such a device the job needs half the bytes, or a disk per node.** LZ4 would take about a third off the WALs and a quarter off the runs, for an estimated 3 µs per write; neither is built.
A node of the users' fleet stores an eighth of that rate, on its own disk.
