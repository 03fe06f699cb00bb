# Latency through faults and steps

All runs had a 32-core VM to themselves, on a host with other tenants. Its 24 GB of free disk allowed 4 million keys instead of 20 million. None had a violation or a failed request.
The fault runs use `workloads/node-loss.yaml` with `--cores 20-31,0-19 --keys 4000000 --set history.plan-lifetime=1m` and their own `faults`.

| Run | Commit | Heap | Other settings | Stolen CPU time |
|---|---|---|---|---|
| 1 | `9a9dd65` | 10 GiB | Blob store on tmpfs; a profiler | 3.2% |
| 2 | `3dbc699` | 8 GiB | `wal.retained-size=2GiB`, `balance.leader-delay=3s`, `balance.leader-ramp=0`, to fit six faults | 1.7% |
| 3 | `e76432e` | 8 GiB | Blob store on tmpfs | 22% |
| 4 | `e454107` | 8 GiB | Blob store on tmpfs; `wal.retained-size=2GiB` | 12% |

Run 3 says little: write p99 was 230 to 290 ms before any fault. Its kill stalled requests for 380 ms and readers for 489 ms. It ended 30 s after the restart with the disk nearly full.
The restarted node, which was still filling its indexes, held 9.1 GB, against 6.1 GB at the end of run 1.
In run 4 no window counted either. Its kill stalled requests for 315 ms and readers for 521 ms; from 5 s later through the node's return, delivery p99 stayed below 150 ms.

## Readers stalled a second longer than writes

In the simulator, where encoding takes no time, readers follow a failover at once. In run 1 they did not. The threads' `schedstat`, sampled each second, and the code gave these causes:

| Cause | Change |
|---|---|
| After silence, a second of writes commits in one burst, just before the readers time out. That gap exceeded the 4 MiB that a publication adds for a reader. | 8 MiB, and a timeout that is 0.1 s shorter |
| A subscriber with one bucket waiting for a publication read all others from the log. | The limit counts bytes, so buckets join as their elections end. |
| Each publication encoded the same gap again for the readers that had just arrived. | Its blocks are cached. |
| The catch-up thread had a tenth of the weight. It ran for 4% of a second and waited for 48%. | Live readers have a thread of the whole weight, and backfills keep the other. |
| From the fourth attempt on, a reader waited 50 ms. | The delay grows by 3 ms per attempt. |
| The optimizing compiler took up to 0.8 of a survivor's two shared cores, and the stream loop waited longer than it ran. | Its threads get a third of the weight (`3dbc699`). |

The first five are `7aa0f32`. None was measured alone, and the last [had gained nothing](warm-up.md) for a restarted node at half the rate.

| Stall of requests; of readers, ms | Run 1 | Run 2 |
|---|---|---|
| SIGSTOP | 1,295; 2,347 | 1,285; 1,394. 1,133; 1,305. 1,184; 1,388 |
| SIGKILL | 185; 368 | 151; 222. 186; 248. 295; 382 |

In the last kill the connections were reset after 160 ms instead of about 100, during merges and deletions that had made the shared device's flushes seven times slower.

## Closing the sockets before the memory is freed

On Linux the last thread to exit frees the memory, and only then releases its file table. Commit `8d69332` started a thread per core with an empty file table of its own and the longest time slice, so that one of those
would exit last.

| From SIGKILL to the end of stream, ten trials each, on a busy machine | Without | With |
|---|---|---|
| A C program with 100 sleeping threads and 200 MB | 21 to 44 ms | 1 to 3 ms in six trials, and no gain in four |
| The same with `SCHED_IDLE`, which would free the memory slowly on a busy core | | 1 to 3 ms in nine |
| A JVM with four busy threads and 1 GB | 119 to 195 ms | 113 to 158 ms |

The threads had no effect in the JVM; probably a thread that has just run is not eligible, and so exits after them. They also crashed 17 of 60 starts of a test program on 32 cores, because the JVM loads classes when it specializes a
method handle, and such a thread has no descriptors (`015cc68`). They were removed.

## A returning follower is slow

With 20 million keys and heaps of 16 GiB, one run had write p99 of 21 to 22 ms and lookup p99 of 2.8 to 5.3 ms for 25 s after the restart. Once a bucket's follower had caught up, lookups asked it first, although its loop was
still busy with the others. Its round trip also entered the one estimate that sets the pauses of rounds and results. Since `f7c4070`, each link has its own estimate, the median sets the pauses, and a link at twice the median is asked last.
The host stole 0.2 to 0.8% in those windows, and the generator was late by up to 2 ms, so that run does not prove the cause.

Three alternating runs each then had the full size on a quiet VM, with `--warmup 35s --duration 135s`. The commits differ in more than that change, and **neither holds the limits.**

| Commit | Stall of requests, ms | Of readers | Windows within the limits, of 26 | Worst write p99 after the restart, ms |
|---|---|---|---|---|
| `5b64761` | 208, 311, 218 | 309, 375, 348 | 19, 22, 21 | 660, 475, 475 |
| `a2099d3` | 207, 223, 243 | 324, 315, 371 | 23, 20, 21 | 287, 202, 133 |

In five of the six, the worst window was 20 to 35 s after the restart began, and a smaller spike followed about 35 s later. Lookups barely noticed, so writes probably waited for the shared disk or for an index flush. That was not traced; the two runs
on the other VM had no such spike.

## What the returning node received

Local runs on a noisy host (5 to 25% stolen), so they give causes and no figures.

| Observation | Change |
|---|---|
| At 200,000 writes/s, an outage of 80 s exceeds `wal.retained-size`. The returning node received the whole retained log, and then rebuilt all 200 indexes too. | Leaders keep three times as much for an unreachable follower (`0d80469`). The same run then had no rebuild. |
| A follower that catches up flushed tens of megabytes at once, ahead of the other WALs' syncs on the shared device. | A flush is written back in parts of 2 MiB (`8f1588d`). |
| A sync's duration included the time that its thread ran or waited for a core. Busy cores thus counted as a slow disk, and the handover overloaded the peers; throughput collapsed at 500,000 writes/s and in a preload. | That time is subtracted (`8f1588d`). |
| Each as-of query caused a delivery spike of 155 to 200 ms: its hot changes were encoded at the live readers' CPU weight. | They are read as a backfill (`3932095`). The slowest query took 11.0 s instead of 8.1, in one run each. |

A restarted node needs about 20 s to touch its heap of 16 GiB, and its optimizing compiler then takes 0.6 to 0.9 cores.

## Where a kill's stall goes

The sockets of a killed JVM close after about 90 ms for a heap of 16 GiB in huge pages, and 0.1 ms more per MB of other memory (226 MB). Elections end 40 to 165 ms after that. Meanwhile the shards spend a quarter of their time
in the interpreter, in linking and in deoptimization, and the rest on the backlog and on refusing retries. Since `0d80469` a replica holds requests during an election, and publications follow each other faster after it.

At first the bucket held them, after the dispatcher's checks. In 2 of 48,000 seeds (9513345 and 9523243), the table was dropped meanwhile, and the new leader logged a held write behind its fence, which halts every replica that applies it.
A held lookup likewise skipped the check of its schema. Held requests are now dispatched again from the start.

One trial with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` stalled requests for 203 ms and readers for 307, against 312 and 450 without. The host was quiet only in the first, so this shows nothing, and the options were not adopted.

Commit `557c213` halved the compiler's inlining limits, so that a failover would invalidate less code. It gained nothing, and `6f2bf3a` removes it. Three alternating runs each at the full size, with `--warmup 45s --duration 170s`:

| Commit | Stolen | Stall of requests, ms | Of readers | Windows within the limits, of 33 | Worst write p99 after the restart, ms |
|---|---|---|---|---|---|
| `0d80469` | 0.1%, 5.0%, 0.6% | 166, 352, 290 | 291, 403, 371 | 21, 0, 9 | 160, 1,040, 163 |
| `557c213` | 6.2%, 4.7%, 0.1% | 400, 265, 263 | 463, 308, 412 | 10, 0, 22 | 3,719, 533, 159 |

The changes of `8f1588d`, `3932095` and `0d80469` were not timed one by one. None of them removed the spike 15 to 25 s after the restart began, and the readers' stall is no shorter.

## The leadership ramp is needed

Run 2 had none. Each restarted node's two shared cores were then saturated for 20 s, mostly by the compiler and the warming of the row cache. Write p99 was 20 to 98 ms per 5 s, and lookup p99 up to 9 ms.

## Steps

The first attempt ran the three step workloads at once, to save time, and [all missed](component-benchmarks.md#steps-in-the-load). Their bursts coincide. The device's mean write time rose from 0.2 ms to between 2 and 5 ms,
at 140 to 480 MB/s, and the host stole up to 13% of the CPU time. Requests stalled outside the bursts too. One at a time, on `3dbc699`, with at most 0.3% stolen, all passed.
The runs do not tell the shared device from the busy host.

## The heap

`LargeRowsIT` with `-DlargeRows.fullSize=true` passes with the changes above: 700 rows of 1 MB on 300 buckets, and 3,500 of 200 kB on 2,048, in 512 MiB.
