# Toward 600,000 writes/s on 12 cores

The target is missed: the limits held for 20 s at 200,000 writes/s, but not in every minute of ten at 150,000, and the cluster saturates near 430,000. `docs/performance.md` has the
current figures. This file has the servers' steps; the index, tiering, stream frames and the generator have their own.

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

## What is not understood

Above 450,000/s, writes queue for seconds while the shards are only 70% busy and 2 of 12 cores are idle. In that state the index's flush thread
waited 0.36 s per s to run 0.08, the WAL's sync threads woke a tenth as often as at 200,000/s, and the nodes read 0.4 kB per write from
disk. Candidates are a full write buffer behind a starved flush, and fsyncs behind those reads. An earlier commit acknowledged 617,000/s for 20 s
on 9 cores while its readers were stalled, so the write path alone is not the limit.
