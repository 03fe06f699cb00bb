# Toward 600,000 writes/s on 12 cores

The target is missed: the limits hold for 20 s at 250,000 writes/s, and writes queue from 300,000. `docs/reference/performance.md` has the current figures. This file has the
servers' first steps, and [a shard's loop](loop-slices.md) the later ones; the index, tiering, stream frames and the generator have their own.

## What the profiles said

The profile was flat, and much of the cost did not follow the number of writes: at 75,000 writes/s the baseline used 6 cores. Each entry, frame
and fsync touches state that has left the CPU cache since the last one, on three nodes. So the work went into fewer, larger steps, and into
keeping the long steps out of a lookup's way.

Unless stated, these are single runs on a quiet machine, with ranges over windows of 5 s. None has the three alternating runs that a claim needs.

| Change | Before | After |
|---|---|---|
| [Pinned shards](thread-scheduling.md), with other changes, at 300,000/s | Lookup p99 20–32 ms; 9.1 cores | 9–20 ms; 8.8 cores |
| An entry every 8 ms instead of 3.2, and a confirmation round every 500 µs instead of 250, at 300,000/s | Lookup p99 9–20 ms; 8.8 cores (with a trace on) | 4.6–10 ms; 7.7 cores |
| The same at half scale on a busy machine, at 120,000/s | 3.9 cores; write p99 11–13 ms | 3.2 cores; 14–25 ms |
| Three shards instead of two, unpinned, at 450,000/s | Write p99 0.1–0.6 s | 0.07–2.3 s; not adopted |
| Cutting one bucket's log per iteration | A step of 4 ms of CPU time each second | No such step in the trace |
| Sessions: results in fields, and overlapped cache misses | 3.5% of a node | Not among the 16 largest items; not timed alone |
| Followers apply in slices of 32 KiB, and reads are answered first | 217 steps above 1.5 ms in 20 s | Not timed alone |

The longer pause applies only while writes keep arriving. A single client that waits for each batch would otherwise have waited 8 ms for nothing.

## Failures

- Pacing entries first came with a fourfold flush rate. The test of the frame rate caught it, and the old rate was restored.
- Slicing the leaders' applying as well was dropped before it ran: each slice would have sent its own frame to every client.
- Runs of under a minute mostly measured the JIT, which took 0.1 to 0.45 cores for the first 60 to 90 s.
- Above 400,000/s the generator collapsed before the servers did; see [the load generator](load-generator.md).
- The final comparison with the baseline was spoiled by a host that took up to 35% of the CPU time.

## The bottleneck, and the attacks on it

The shards' CPU time is the limit: about 17 µs per write at 250,000 writes/s and 11 at saturation, where 600,000 allows 10. No roofline forbids the target, but no
attack came near it.

| Attack | Result |
|---|---|
| Fewer packets: longer entries, fewer confirmation rounds, one follower per lookup | 8.8 to 7.7 cores at 300,000/s; then about 9% of a shard |
| Fewer cache misses: delayed followers, a ring as the overlay, overlapped reads | About 5% of a shard for the first; little for the others |
| More shards: three per node | The other threads starve; no lower latency |
| Polling instead of sleeping | No gain |
| A collector without read barriers | Under 10% of a shard, and pauses of 50 ms or more |
| Lookups before bulk work | Half the lookups' p99, and no more throughput |

What might reach it: one connection per node instead of per shard, which halves the clients' packets; followers that keep no row cache; and sessions in one array per bucket.

## Runs of ten minutes

No run had a violation or a failed request. Each server thread's CPU time and the device's counters were sampled every second, except in the first.

| Writes/s | Build | Result |
|---|---|---|
| 240,000 | | Of 21 sampled windows of 5 s, 16 met every limit; three had a write p99 of 61 to 252 ms. The run hit its time limit during the final comparison. |
| 200,000 | `32069d1` | Invalid: the host took 5 to 20 of the 32 cores, and the generator was saturated. Write p99 was 2.5 s. |
| 200,000 | `aefd64c` | Seven minutes met every limit. In the other three, write p99 was 150, 51 and 85 ms. |
| 200,000 | The same, with compaction limited to 16 MiB/s per node instead of 64 | One minute met every limit. The host was noisier, from before the first compaction. |
| 150,000 | `7b0a071` | Another machine, whose host took up to 1.8 cores, and on which a write cost 43 µs instead of 31. Two minutes met every limit; lookup p99 was 5.2 ms. |
| 150,000 | `7b0a071` | Eight minutes met every limit. One had a lookup p99 of 3.2 ms, while the host took 3 cores. One had a write p99 of 62 ms, during compaction. |

In the third run, writes were slow from 270 to 310 s and at 600 s, which is when history was compacted, about 6 GB at a time. The device's time in flushes rose from 0.3 to
0.8 s per second, while the lookups' p99 only doubled. So the WAL's fsyncs seem to wait behind those of the blob store, which shares the device in this profile. No run had the blob store on another device.

Slower compaction did not help. With a quarter of the rate, the fourth run still had windows with a write p99 of 118 to 189 ms and a lookup p99 of 2 to 3 ms, and the compaction lasted
twice as long. Three alternating pairs of short runs showed no difference either: with 1.2 GB to compact, write p99 stayed at 13 ms both ways in the two pairs without stolen CPU time.
The change was not committed. Why the device slows down only in the larger compactions is unknown.

## Write-only

The shards are 80% to 100% busy at about 6.3 µs per write, and the target needs about 5. Runs of 10 to 30 s on a shared machine.

| Attack | Result |
|---|---|
| Three shards per node | 1.4 times Fluss instead of 1.3, in three runs each |
| The changes to [a shard's loop](loop-slices.md) | 888,000/s against 874,000, in one pair |
| A backlog of 16 MiB instead of 1 | The same rate; p99 of 0.7 to 1.7 s instead of 4.3 to 5.1 |
| 7 clients with 2,000 rows per request, like Fluss's, instead of 30 with 100 | 786,000/s against 790,000, one run each |
| A WAL of 13 GiB instead of 6, which had filled before the first history commit | 839,000, 778,000 and 906,000/s against 790,000, 634,000 and 710,000. Fluss ran at 460,000 to 594,000 and 479,000 to 538,000 in between. |

Some windows still fall by 40% with a short history lag. Other work used the same disk; the cause was not established.
