# The 30-minute soak

## Problem

The simulator and the promise check run for minutes at a low rate. Neither shows a slow leak, a full disk, or readers that never catch up.
The soak runs one node's share of the fleet's load with a fault every 100 s. [The current figures](promise-check.md#soak) are in the docs.

| Attempt | Commit | Outcome |
|---|---|---|
| 1 | | Stopped after 12 minutes: readers fell ever further behind. |
| 2 | | Failed after 23 minutes: readers fell behind until their reads failed. |
| 3 | `f3d1b5b` | Failed after 17 minutes: full disks. |
| 4 | `f3d1b5b` | Started on larger disks. Its result was not collected. |
| 5 | `32069d1` | Passed |
| 6 | `7b0a071` | Passed, with two episodes of congestion |
| 7 | `e167cce` | Passed, on one machine at 100,000 writes/s |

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

## The sixth soak's settings and figures

Commit `7b0a071` passed 30 minutes at 75,000 writes/s, 15,000 lookups/s and 36 live readers: no violation, no failed request, and `audit` found no difference.

```sh
bin/lodestar bench workloads/soak.yaml --server SERVERS --warmup 45s --processes 3 --listen HOST:7399 --report soak.json
```

It ran on virtual machines with shared hosts and a tunneled network: 3 servers of 8 cores with a 12 GiB heap and 24 GB of free disk, 3 generators of 4 cores and
one MinIO server. The settings were `wal.retained-size=3GiB`, `stream.compression=zstd`, `history.plan-lifetime=1m`,
`history.base-min-changes=50000` and `history.compaction-interval=2m`. About every 100 s, 17 times in all, a server was killed, stopped, paused, rebooted, wiped,
restored or cut off from the others, for 10 to 30 s.

| Highest value on any server | Minutes 0 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| Heap after a collection, GiB | 5.9 | 6.2 | 6.3 |
| Resident memory, GiB | 13.0 | 13.0 | 13.0 |
| Threads | 132 | 130 | 125 |
| Descriptors | 595 | 781 | 798 |
| WAL, GiB | 3.6 | 4.0 | 4.0 |
| Index on disk, GiB | 3.6 | 5.0 | 5.3 |
| History lag, s | 62 | 67 | 60 |

Faults restart the servers, and the oldest process lived 21 minutes. Its heap grew for ten minutes while the index's cache filled, and then stayed between 5.7 and 6.2 GiB.
Descriptors step up with the index's first merges.

Latency is no criterion of the soak. The write p99 was 295 ms and the delivery p99 21 s, because one server's link was congested twice for about a minute
after a fault. Requests then stalled for up to 8.8 s, and readers fell up to 35 s behind. In the other 26 minutes, each minute's write p99 was 34 to 150 ms.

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

## An overloaded run of `626a36a0`

`workloads/soak-local.yaml` ran beside other work that took the load average to 160 in the first 15 minutes. It found no violation and no node exited, but it did not pass.
Requests stalled for up to 112 s after the first six faults, up to 0.18% of a minute's requests failed, and 95 results were not checked. After the later faults, the stalls were 0.7 to 5 s.
The final comparison then failed with an error: it reads the changes around each write with an unknown outcome, and the workload's retention had removed them. After a restart, `audit` found no difference in either table. The run was not repeated.

## A run of `31cfc9f1`

`workloads/soak-local.yaml` ran for 30 minutes at 100,000 writes/s with 11 faults, beside other work that kept the load average between 30 and 70. It had no violation, failed request or unchecked result, and 600 replicas compared equal.
The longest stall was 6.2 s, the history lag at most 72 s, and the write p99 1.04 s. The command exited with 3 because the generator was saturated, so the latencies are no measurement. Descriptors were not sampled.

## A run of `5fd7ce097`, which did not pass

It ran `workloads/soak-local.yaml` at **50,000 writes/s**, instead of the 175,000 that are half the best rate. Nodes and generator shared six cores, of which that rate used about 4.5 in a trial.
To fit 15 GB of disk, it had a million keys, `wal.retained-size=768MiB` and heaps of 2.5 GiB. Upserts replaced the inserts, so that the rows themselves do not grow.

| Highest value on any server | Minutes 0 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| Resident memory, GiB | 2.80 | 2.83 | 2.84 |
| Threads | 76 | 75 | 78 |
| Descriptors | 429 | 463 | 393 |
| Data directory, GiB | 1.5 | 2.0 | 1.6 |
| Blob store, GiB | 2.7 | 2.9 | 3.0 |
| History lag, s | 74 | 68 | 73 |

Memory, descriptors and the data directories levelled off, and two nodes ran throughout. The blob store rose and fell between 2.0 and 3.0 GiB; its peaks still grew by 5% per period. The running checks found no violation after 11 faults, and no node exited.

**In minutes 20 and 21, 39,597 requests timed out,** and the slowest took 46 s. The tester ran other fault tests on the same six cores, and the heaviest ran in just those minutes. That was a mistake, and is the probable cause.
**The final comparison then failed with an error,** as in the overloaded run above: the retention had removed the changes around a write with an unknown outcome. The benchmark deleted the data, so no `audit` followed.

## The same workload on `fe057ae7f`

The tester repeated it unchanged, and ran nothing else on its six cores. The machine was still overloaded. There was no violation, failed request or unchecked result, and 600 replicas compared equal.
The longest stall was 12.7 s and the write p99 4.7 s. The generator was saturated, so the report's `limits_met` is false, and the latencies are no measurement.

| Highest value on any server | Minutes 0 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| Resident memory, GiB | 2.81 | 2.82 | 2.83 |
| Threads | 80 | 77 | 77 |
| Descriptors | 2,786 | 2,828 | 392 |
| Data directory, GiB | 1.5 | 1.9 | 1.8 |
| Blob store, GiB | 2.8 | 2.9 | 2.7 |
| History lag, s | 75 | 67 | 63 |

**Descriptors had peaks that the first run lacked:** 112 samples of 5 s exceeded 600, on node 2, from second 430 to 985. They rose within 25 s while that node was rebuilt after its wipe, stayed level for nine minutes, and then fell at once. The cause was not traced.
After a restart, `audit` found no difference in either table.
