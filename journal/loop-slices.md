# A shard's loop: slices, and fewer cold accesses

**Problem.** The shards are the main job's bottleneck. A lookup waits for three iterations of shard loops, and an iteration evaluated every write frame
that had arrived and applied every committed entry, about 1.2 ms of work after each round of entries. A profile of a shard was flat: about 30% in
the kernel, 13% in the index, 10% in sessions, 5% in the overlay.

## Unit costs

On the test VM, whose memory passes through two levels of page tables:

| Access | Cost |
|---|---|
| A dependent read of a cold line in 2 GiB of huge pages | 400 ns |
| Independent reads in a short loop: 4, 16, 32 at a time | 115, 63, 58 ns each |
| A read of a session, between the hashing of two keys, from the profile | About 245 ns |
| A small socket send from a busy shard, from the profile and the socket counters | About 19 µs, a third of it in waking the receiver's core |

Each round of 8 ms moves several MB through a cache of 1 MB, so every bucket's state is cold once per round. At 57,000 writes/s a shard sent 10,500 packets a
second: 6,300 to clients, 3,000 for confirmations and 1,000 for replication.

## Each change by itself

Half scale, on a shared machine: three nodes of one shard, 140,000 writes/s in batches of 50, and 36 readers of which one decodes. The variants ran in
turn, three times. Lookups are the median p99 of three 5 s windows. The host took 4% to 7% of the CPU time in the starred runs, and up to 2.2% in the others.

| Variant | Shard's CPU time, s per s | Lookup p99, ms |
|---|---|---|
| Before (037de6b) | 0.83\*, 0.80, 0.78 | 10.6\*, 6.2, 11.2 |
| All changes | 0.73, 0.72, 0.75 | 6.0, 2.8, 4.0 |
| Without slices of 80 µs | 0.77, 0.75, 0.76 | 9.9, 3.9, 9.2 |
| Followers apply each entry at once, not every 40 ms | 0.78, 0.77, 0.77 | 4.7, 3.9, 4.3 |
| A lookup asks both followers | 0.79, 0.82\*, 0.81 | 5.7, 8.8\*, 4.4 |
| All write results of a round are sent in one iteration | 0.77, 0.74\*, 0.75 | 4.2, 8.8\*, 4.0 |

So slices shorten the tail, asking one follower saves about 9% of a shard, and the followers' delay about 5%. Spreading the results is within the noise. The overlay
as a ring without removal, and the sessions' reads in a loop of their own, were not timed alone. Batches of 64 puts instead of 32 took a put from 645 to 610 ns
in one pair of runs of `IndexBenchmark`.

At full scale, with all readers decoding, the gain in CPU time was only 3% to 4%, while the lookups' p99 nearly halved; [those runs](earlier-runs.md#compared-with-earlier-commits) are on record.

## The stall at 70% busy

Writes used to queue for seconds while the shards of the observed node were 70% busy. One shard of another node was full: the disk's only interrupt queue was on its
core. At 250,000 writes/s that shard was at 0.82 to 0.86 in three runs, and the other five at 0.69 to 0.73. Shards now take the cores with the fewest device
interrupts, and all six were at 0.68 to 0.75. The earlier guesses, a starved index flush and fsyncs behind reads, were not the first cause.

## Failures

- With slices alone, a saturated shard had a steady write latency of 145 ms, and lookups of 15 to 22 ms. The backlog's limit of 1 MiB was full, so frames were evaluated
  as they were read. The limit is now 6 MiB on a large heap.
- The guess was that the compiler had dropped the index's prefetching reads, since their sum was overwritten. Accumulating it gained 5% to 9% in one pair of runs, far
  less than dropped reads would explain.
- Reading one line of a record instead of two made puts slower, 725 ns against 645.
- At 350,000 writes/s, in single runs, two shards used 1.55 cores with Shenandoah, 1.50 with its generational mode and 1.41 with the parallel collector, whose pauses
  made the lookups' p99 50 to 110 ms. So the read barriers cost under a tenth.
- The library's thread metrics searched for deadlocks in two safepoints per scrape, of up to 10 ms each. They were replaced by one gauge.
