# Which thread runs where

**Problem.** A lookup passes through three iterations of shard loops within a p99 of 3 ms. `/proc/PID/task/*/schedstat` showed
that shards waited in the run queue for 40% to 45% of the time that they ran, behind merges, compression, the stream loop and
the JIT. A trace of steps above 1.5 ms agreed: 36 slow socket flushes took 113 ms, but only 9 ms of CPU time.

All figures are single runs of the reference workload, not three alternating ones. The first table is from a busy machine, at half
scale: nodes of 2 cores and one shard, 75,000 writes/s.

| Option | Shard running; waiting, s per s | Result |
|---|---|---|
| Short slices for event loops, `SCHED_BATCH` at nice 10 for bulk work | 0.57; 0.23 | Kept, but not enough. Never measured against no classes at all. |
| All other threads in `SCHED_IDLE` | 0.57; 0.19 | Failed: the stream loop starved, and delivery took 7 to 11 s |
| A core for each shard, and the other threads elsewhere | 0.42; 0.01 | Kept |

The first guess was that pinning also saves a quarter of the shard's CPU time, by keeping its caches. A second pair, at 120,000
writes/s, did not confirm that: 0.54 s per s both ways. It confirmed the wait (0.00 against 0.08), and the lookups' p99 in three
windows was 5.8, 18 and 3.4 ms against 17, 13 and 7.7 ms.

Pinning has a cost: the other threads cannot use a shard's idle time. On a node of 2 cores, the other core saturates near 280,000
writes/s per cluster, and readers fall behind. It is off under a CPU quota and in unpinned local clusters.

**Polling** instead of sleeping was meant to save the wake-ups of idle cores. On a quiet machine with nodes of 4 cores:

| Rate | Sleeping: lookup p99; server cores | Polling |
|---|---|---|
| 150,000/s, unpinned | 3.7–7.2 ms; 6.4 | 3.6–5.5 ms; 8.6 |
| 300,000/s, unpinned | 20–32 ms; 9.1 | 14–40 ms; 9.5 |
| 300,000/s, pinned, 8 ms between entries | 4.6–10 ms; 7.7 | 5.3–8.9 ms; 9.3 |

It gained nothing beyond the noise, and was not committed.

## Four cores with a network thread

The [network thread](network-thread.md) first shared two cores with streams, fsyncs and tiering, and lookups became slower than without it. To compare layouts, a script changed the threads' affinities and policies
during one run, every 15 or 20 s. Each cell has the p99 of consecutive 5 s, so single outliers say little. "Idle" is `SCHED_IDLE` on all cores, for flushes, merges and tiering.

| 400,000 writes/s on tmpfs, plain WAL | Write p99, ms | Lookup p99, ms |
|---|---|---|
| Shards pinned; everything else on two cores | 17, 17 | **6.0, 6.5** |
| Network thread and shards pinned; background idle | 14, 17 | 2.0, 2.9 |
| Only the network thread pinned; background idle | 19, 18 | 2.0, 2.0 |
| The same; background at nice 10 on the three other cores | **29, 33** | 1.9, 2.0 |
| Nothing pinned; slices of 100 µs for the network thread; background idle | 16, 16 | 2.9, 2.7 |

I chose the third, which seemed as good and was simpler. That was wrong once the [WAL's compression](wal-compression.md) had made the shards 60% busy, and because background work left the idle class from a third of its backlog on:

| 330,000 writes/s on disk, compressed WAL | Write p99, ms | Lookup p99, ms |
|---|---|---|
| Only the network thread pinned; background rises in three steps | 28, 68, 32 | 1.6 to 1.8 |
| The same; background always idle | 18, 38, 20 | 1.9 to 2.6 |
| Shards pinned too | 19, 25, 18 | 2.4 to 3.1 |
| The same, with a round every 6 ms instead of 8 (chosen) | 15, 17, 19 | 2.5 to 2.8 |

Background work now leaves the idle class only at 90% of its backlog, and may then use every core. The cost is that streams, fsyncs, the collector and the compiler have one core of four, so a cold JVM warms up more slowly.

An unprivileged thread cannot regain priority, and inherits that of the thread that starts it. A pool's threads were started by whichever thread submitted a task, so they now start from one thread of normal priority.

## Idle threads return the core

Linux still gives an idle thread a turn on a busy core, and ends it at the next tick. Beside a busy loop on one core, an idle process got 9 turns in 10 s, of up to 3.96 ms. With a yield every 200 µs it got 126 turns of 0.2 ms.
Flushes and merges now check for that after each block, and Parquet's writer and reader after each 64 rows or page. One zstd call on a page of text still takes about 0.5 ms, and sorting a bucket's rows about 1 ms (both computed).

## Why background work became overdue beside idle cores

At 420,000 writes/s, 1.7 of the 12 cores idled, yet flushes and tiering kept reaching 90% of their backlog. They then took half of a shard's core, and the slowest writes waited 24 to 116 ms for their round.

My first guess was that Linux spreads `SCHED_IDLE` threads badly, and that the node needed its own scheduler with a worker on each core. Moving threads in phases of 15 s did not support that:

| Layout | Write p99 of each 5 s, ms | Delivery p99, ms |
|---|---|---|
| As built | 33, 31, 28 | 971, 107, 93 |
| Idle threads kept off the unreserved core | 16, 26, 94 | 82, 92, 145 |
| And the stream encoders in the idle class on all cores | 82, 110, 58 | 216, 220, 148 |

The cause was the [disk scheduler](disk-scheduler.md). It took a request's whole duration for device time, although an idle thread runs for only a quarter of it. It then paused the queue in proportion, and let no other queue start meanwhile.
It also took a WAL thread's wait for its core for a congested device. It now subtracts the time that the thread has run or waited for a core.

| One run each, on different VMs | Before, at 420,000/s | After, at 430,000/s |
|---|---|---|
| Cores of overdue threads, first two phases | 0.38, 0.67 | 0.08, 0.06 |
| Lookup p99; delivery p99, ms | 3.7; 232 | 3.1; 86 |

The first run also changed layouts, and the second had cheaper flushes and streams, so only the first row isolates this change.

**A scheduler of steps inside the process was not built.** The idle class already gives bulk work each core's gaps, and takes them back at once. What it lacked was a bound on the turns that Linux gives it anyway:
a shard's cycle took over 3 ms 1.5 times a second, 3.8 ms on average, which is one tick. Flushes, merges and Parquet therefore [yield every 200 µs](bulk-work.md).

## Letting the other threads use the shards' cores

On [60 machines](fleet-runs.md), streams and WAL syncs starved on the one unreserved core while the shards' cores idled. I therefore let the streams, the WAL threads and the compiler run on the shards' cores too, in alternating phases of 15 s at 370,000 writes/s on three nodes:

| Those threads run on | Write p99 of each 5 s, ms | Cores that the shards waited for |
|---|---|---|
| The unreserved core (kept) | 21, 27, 15; 17, 15, 21 | 0.0; 0.0 |
| The shards' cores too | 26, 48, 24; 28, 40, 21 | 0.5; 0.4 |

So no fixed layout suits both busy shards and a fleet's idle ones, and a fleet of small machines needs `shards.pinned=false`.

## Unpinning beside other processes

Pinning assumes that the node has its cores to itself. On the fleet, the network's tunnel and the host took a third of them, and the default failed where `shards.pinned=false` worked.

| Option | Result |
|---|---|
| Give the unpinned threads the shards' cores while their load exceeds the shards' by 0.4 | Failed, and was not committed. It switched 18 to 25 times in a run, also because of the compiler. At 480,000 writes/s readers fell 8 s behind, against 0.8 s without it; that run also gave overdue threads less weight. |
| Unpin all threads while other processes and the host take over 15% of the cores, until they take under 8% | Chosen. It selects the layout that the fleet has measured, by the condition that the setting's description already named. |

The main job's foreign load is about 3%, and no node unpinned itself in three runs of five minutes; in a fourth, on a noisy host, nodes did so three times. **The switch has a unit test, but has not run on a fleet.** Two busy processes per node on one machine did not reproduce the fleet's failure: pinned nodes met all limits beside them at 170,000 writes/s.

## The order of idle work

At 480,000 writes/s the write p99 of 5 s was mostly 18 to 70 ms, but over 200 ms in one period of each run. In those periods the shards waited for their cores, behind overdue tiering.
Linux gives all idle threads equal shares, so compactions, bases and audits, which can wait for hours, took CPU time from flushes and tiering, which cannot.
An idle thread now pauses while another with a backlog that is higher by 0.25 is running.

**Its gain by itself is not established.** The one pair of runs was on a VM that lost 1.2 and 2.6% of its CPU time, and both overloaded a shard. With the rule, overdue tiering took at most 0.2 cores instead of 0.4, and history 0.21 µs per write instead of 0.86.
So it moves bases and compactions in time, and saves no CPU time: the five-minute runs wrote 263 bases at 360,000 writes/s, and only 118 at 410,000. A worker that is busy for 15 minutes is overdue, and no longer yields.

## A start on one core

Pinning began with the process, so recovery, the control loop and the compiler queued on one core of four while the shards' cores idled. The threads of recovery waited twice as long as they ran.
All threads may now use all cores until the node is ready, and a node that never becomes ready stays unpinned.
A node of 4 cores with 300,000 rows, killed and restarted with each build in turn on a busy machine, was ready after 4.5, 4.8, 5.9 and 4.6 s before, and after 2.8, 2.6, 3.5 and 5.2 s now.

## The threads of release 0.4.0

Shards share nothing. A bucket's shard follows from its id and the node's shard count, and a peer connects to that shard's loop.
The node's control loop serves metadata, administration and the controller.

A client has one connection to each node, which one of the node's network threads owns (`network.threads`). That thread answers lookups from the shards' caches,
and passes writes to the shards. It does not wake a shard whose next round is already due. Below 4 cores, the shard's own loop does this work.
If a network thread hangs for 1.5 s, the node hands over its buckets.

On Linux each shard and each network thread has a core to itself (`shards.pinned`), away from the cores that handle device interrupts. Fsyncs, streams, the collector and the compiler share the other cores.
Flushes, merges and tiering run on any core that is idle, and compete with the other threads only once they are overdue. Without pinning, their weight grows with their backlog, from a tenth of a normal thread's.

A shard repeats one cycle: it applies committed entries and responds, admits new writes, evaluates them, sends, and syncs. Each step runs for 80 to 300 µs at a time, so lookups that reach the shard overtake its backlog. Followers apply about every 40 ms,
several entries at a time.

An HTTP request runs on a virtual thread, except that a single lookup stays on its connection's event loop and on that of the node's own client.

A loop never blocks. Fsyncs, blocking index reads, merges, compression and uploads run on executors and post
their results back. Loops, executors, clocks, random numbers, the network, the disk and the blob store
are all injected, which lets the [simulator](../docs/concepts/fault-model.md) run the production code from one seed.
