# One log per leader shard and replica set

## Problem

In release 0.2.0 a Raft entry costs 25 µs and a session run 2.4 µs, summed over three nodes. At 250,000 writes/s an entry has 9.7 changes and a run 1.3 writes.
There are two ways to pay less often: (A) [rounds](rounds.md) over one log per bucket, or (B) one Raft group, and one session per client, for the buckets
that share a leader shard and a replica set.

## The experiment

Commit 52e7ee64 builds B in 1,000 lines, and d032efa7 removes it.

- A table has six logs, one per leader shard of three nodes. A bucket keeps its offsets, checksum chain, index, stream and history.
- A client has one queue and one session per log, and each write names its bucket.
- A round admits the waiting runs, groups their writes by bucket, and proposes one entry: a section per bucket, and one with the sessions' results.
  Entries are applied in steps of 24 KiB.
- Each bucket records where its sections are, so tiering and streams read only those from the WAL.
- The log is cut where all of its buckets allow. Its snapshot has each bucket's state and the sessions.

| Left out | Estimated cost |
|---|---|
| Logs in the metadata: the log is the bucket number modulo 6, with the first bucket's placement | 600 lines |
| Moving a bucket between logs, so also balancing, repair and node removal by bucket | 2,000 lines: a fenced hand-over between two groups, and splitting each client's unconfirmed writes |
| Opening stored logs and sessions of 0.2.0 | 600 lines on top of the hand-over |
| Idempotency keys, session expiry, added columns, drops, epochs and restores | 800 lines |
| A memory bound on a round's changes; validation of a write's bucket number | 200 lines |
| Disk reads on arrival. One missing row, or one index that is not ready, blocks the whole log. | 400 lines; the order of a session keeps part of that blocking |
| Flushing sessions and section locations: a restart replays the retained log | 300 lines |
| The checksum of the first section of each WAL read | 4 B per section |

It also copies each section once more on every replica than a finished version would. Only the benchmark's checkers ran on it, not the test suite or the simulator.

## Measurements

A is b57760b0, which has rounds, and B is the experiment applied to that commit. Three alternating runs each, on an otherwise idle 32-core AMD EPYC VM.

```sh
bin/lodestar bench workloads/memory.yaml --cores 20-31,0-19 --buckets 200 --keys 2000000 --rate 250000 --warmup 30s --duration 40s \
  --override interval=20s --set tiering.interval=10s --set wal.retained-size=1GiB --override cluster.check_free_space=false \
  --override 'cluster.jvm_options=[-Xms8g, -Xmx8g]' --override 'faults=[{at: 22s, duration: 10s, action: kill}]'
```

**200 buckets, 250,000 writes/s.** No run had a violation, an unchecked result or a failed request, and all 600 replicas were compared. The host stole 1.5% of the CPU time
in A's first run, and at most 0.4% in the others.

| | A | B |
|---|---|---|
| CPU per write, µs | 28.1, 23.2, 23.5 | 22.4, 23.0, 24.2 |
| Write p50, ms | 11.6, 7.7, 8.1 | 7.0, 7.3, 8.4 |
| Write p99, ms | 324, 14, 17 | 13, 14, 153 |
| Lookup p99, ms | 4.2, 1.4, 1.5 | 1.4, 1.5, 1.9 |
| Delivery p99, ms | 369, 62, 64 | 61, 61, 203 |
| Allocation per write, kB | 3.8, 3.4, 3.5 | 3.9, 3.9, 4.1 |
| CPU per write in the 20 s of the kill and the restart, µs | 26.6, 27.3, 27.4 | 25.0, 25.6, 29.3 |
| Stall of requests after the kill, ms | 213, 218, 205 | 178, 147, 257 |
| Stall of readers, ms | 384, 409, 397 | 364, 301, 392 |

**4,000 buckets.** At 250,000 writes/s, neither design finished within a timeout of 130 s. The runs below had 80,000 writes/s, 1 million keys, a warm-up of 20 s, and a kill
at second 11 of 20. **Both designs failed the job: delivery was 10 to 37 s late, and rising.** A timeout ended each run before its final comparison was complete; until
then there was no violation and no failed request. The figures are from progress lines of 5 s, so there is no exact stall, and the CPU time includes the readers' catch-up.

| | A | B |
|---|---|---|
| CPU per write before the kill, µs | 88, 139, 122 | 110, 103, 69 |
| Write p99, ms | 25, 496, 36 | 27, 19, 14 |
| Lookup p99, ms | 4.8, 34, 6.1 | 7.3, 5.2, 2.2 |
| Delivery p99, s | 17, 27, 26 | 24, 27, 21 |
| Write p99 in the 5 s of the kill, ms | 247, 717, 259 | 146, 67, 24 |
| Lookup p99, likewise | 79, 334, 80 | 26, 27, 13 |

## Decision

Keep A. On 200 buckets B's median gain is 0.5 µs, or 2%, which is within the range of either design's runs; a model of release 0.2.0 had predicted 2.1 µs.
On 4,000 buckets B fails over faster in every run, and its median CPU time is 15% lower, with overlapping ranges. That does not pay for an estimated 5,000 further lines,
a hand-over protocol that exactly-once writes depend on, and blocking between buckets.

Sharing logs does not bring a write on 4,000 buckets near the cost of one on 200. The late delivery was [a fault of the catch-up](stream-catch-up.md#thousands-of-buckets-on-a-node), which both designs had.
They were not compared again after its fix.
