# The 30-minute soak

## Problem

The simulator and the promise check run for minutes at a low rate. Neither shows a slow leak, a full disk, or readers that never catch up.
The soak runs one node's share of the fleet's load with a fault every 100 s. [Its settings and current figures](../docs/promise-check.md#soak) are in the docs.

| Attempt | Commit | Outcome |
|---|---|---|
| 1 | | Stopped after 12 minutes: readers fell ever further behind. |
| 2 | | Failed after 23 minutes: readers fell behind until their reads failed. |
| 3 | `f3d1b5b` | Failed after 17 minutes: full disks. |
| 4 | `f3d1b5b` | Started on larger disks. Its result was not collected. |
| 5 | `32069d1` | Passed |
| 6 | `7b0a071` | Passed, with two episodes of congestion |

## The first two soaks

The first had servers of 4 cores, `wal.retained-size=1GiB` (about 40 s of changes), a fault every minute and one MinIO server of
2 cores, on virtual machines with up to 26% steal time. Writes kept their rate, and there was no violation, but the live
readers fell ever further behind, to 238 s after 12 minutes. The likely cause: once a reader leaves the hot log it reads
from the blob store, and one small server cannot feed 36 of them. That run was stopped. The second had 8 cores, 3 GiB of
retained WAL, zstd streams and a fault every 100 s; these were changed together, so their separate effects are unknown.

It stopped after 1,369 s. Readers recovered from a lag of 89 s early on. Later
they fell 113 s behind, near the retention of two minutes, and reads then failed until the benchmark gave up on one
reader. Probably retention overtook them, which fails a stream by design. That is not proven: the report keeps only the
first errors, and those were all from the backfill defect above. While readers were catching up, writes and lookups
took seconds at p99 although the servers were half idle, so catch-up traffic probably filled the network.

The backfill defect is in [the promise check's findings](promise-check.md#what-it-found). Catch-up reads were then [paced](stream-catch-up.md).

## The third soak: a full disk

Until the outage below, readers caught up after every fault. But the servers had disks of 8 GiB. The WAL took 3.5 GiB, and the index grew by 0.8 GiB every
two minutes, to 4.3 to 4.7 GiB for about 1 GB of rows, because a resident bucket merges only at four times its rows.

| Time | Event |
|---|---|
| 745 s | The first disk is full for a second, until a merge frees space. |
| 768 s | The third server's disk is full, and stays so: its index flushes fail each second. |
| 867 s | A partition cuts off the first server. Writes stall for 15 s, since the third cannot append. |
| 955 s | After a reboot, the third server exits with `No space left on device`. |
| 1,028 s | The second server is killed. With no majority for 45 s, 550,000 requests fail. |

There was no violation until the run was stopped at 1,150 s; the final comparison and `audit` did not run. The disk was too small, but two defects made it
an outage, and both have since been [fixed](full-disks.md): a node could not start on a full disk, and a running one could not free space. The first guess for the latter, that
retained WAL is not released, was wrong. By the code, the WAL is cut only below the last index flush, which was two minutes old. The next flush needed about
0.4 GiB per shard, and the WAL's reserve of four segments does not count it. The simulator's full disk is freed from outside, so it never showed this.

## The fifth and sixth soaks

Both had the third's settings and fault schedule. Only the disk changed, to 24 GB of free space, so they do not show that 8 GiB would now be enough.
Neither had a violation or a failed request, and `audit` passed.

| | Fifth | Sixth |
|---|---|---|
| Write p99, lookup p99 | 53 ms, 36 ms | 295 ms, 270 ms |
| Delivery p99 | 106 ms | 21 s |
| Longest stall | 1.7 s | 8.8 s |
| Highest heap after a collection; descriptors | 6.3 GiB; 935 | 6.3 GiB; 798 |

**The sixth was much slower, and the cause is not proven.** Twice, after another server's reboot and its pause, the second server retransmitted 340 to 960 segments
a second for about a minute, while it sent 75 to 150 MB/s. Its readers fell up to 35 s behind, and then caught up. The likely cause is its host: it had 1.2 to 2.7 cores
of steal time then, the other servers retransmitted little, and it later sent 288 MB/s with at most 44 retransmissions a second and 0.3 cores of steal time. The twelve later
faults caused no such episode. Against that, the same server of the fifth soak had up to 2.2 cores of steal time at those moments and no congestion, and the two commits
were not compared on the same machines. [The suspension of streams](hot-buckets.md) never began, although this is the congestion that it is meant to relieve; it needs a hot bucket.

## Do the index's descriptors grow without bound?

In the fifth soak, a server's open index files rose from 22 to 85 in ten minutes, jumped above 200 with the first merges, and then rose more slowly, to at most 325.
Thirty minutes showed no plateau, and no server lived longer than 21 minutes.

So one cluster on one machine ran for 35 minutes without faults on `32069d1`, with a twentieth of the keys and of `index.memory`, and 20,000 writes/s. Each key is then written
5.3 times as often as in the soak. One server was sampled every 15 s:

| Period | Descriptors | Index files | Threads | Heap after a collection | WAL |
|---|---|---|---|---|---|
| 5 to 26 minutes | 265 to 303 | 6 to 44 | 69 to 71 | 523 to 813 MiB | at most 225 MiB |
| 27 to 35 minutes | 265 to 344 | 53 to 83 | 109 to 135 | 606 to 832 MiB | at most 225 MiB |

The index files peaked at the first merges, and then fell. The step in the second period is probably the index outgrowing its memory, since `orders` keeps inserting keys:
the two pools that read from disk have 64 threads. The threads' names were not sampled, and the run ended while the files of that period were still increasing.
