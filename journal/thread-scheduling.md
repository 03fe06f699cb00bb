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
