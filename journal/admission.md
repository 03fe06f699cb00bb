# Admission by credit

## Problem

A shard accepted writes up to a budget and refused the rest. A refused client went back to its oldest unanswered write, so a busy shard
spent its time reading writes that it refused. With `workloads/overload.yaml`, 600 clients got 5% to 15% of the throughput of 12 clients with
as many rows in flight, and writes timed out without any fault.

## Options

Only the last was built; the others fail a requirement on paper.

| Option | Objection |
|---|---|
| Stop reading sockets | Lookups and pings wait behind writes, a stalled bucket blocks the others, and the kernel's buffers are a queue with no fairness |
| A fixed window per connection | The largest batch times 20,000 connections is 80 GB |
| Credit per connection and bucket | A round trip before most writes, since a client has about one write per bucket in flight |
| Credit per connection, and a list of full buckets in each grant | Chosen |

## Design

- The limit is a total since the connection opened, so neither side matches results to credit. A retry, a refusal and a lost leader need no rule.
- A connection gets credit in advance with its first ping and with later responses, so a request on an idle cluster waits for none. An advance
  takes at most half of what is left, like the dynamic thresholds of a switch's shared buffer.
- A reclaim needs no answer, because a paused client would give none. Requests that cross it are accepted until the pool is overdrawn by a quarter.
- Each shard has a fixed part of the node's pool. Sharing it would need wake-ups between shards, for memory that a shard cannot use faster.
- Credit alone leaves a queue of about a second in the shard. So frames reach the buckets in fair order, within a window.

## What went wrong

- The first credit request named only the missing amount. The wire fuzzer made the two sides count differently, and the connection then waited
  forever. A request now carries the client's total.
- The first window was a fixed 3 MiB, on the guess that it alone set a light client's latency. The median was the same with 1.2 MB; the tail was shorter.
  A narrow window would limit a bulk load on a slow disk, so it now applies only beside a light client.

## The first measurements

Commit 9388ef50 against release 0.2.0, alternating, on an otherwise idle 32-core AMD EPYC VM.

**Overload.** `workloads/overload.yaml` for 15 s after a warm-up of 8 s. `workloads/light-client.yaml` ran beside it, except in 0.2.0, which ran once. Nothing was pinned.

| Run | Writes/s: 600 clients; 12 | Ratio | Failed writes | Light client beside 600: write p50; p99, ms | Its lookup p99; p99.9, ms | Beside 12: write p99; lookup p99, ms |
|---|---|---|---|---|---|---|
| 0.2.0 | 2,900; 134,600 | 2% | 51,642 | | | |
| Checks off | 130,900; 84,400 | 155% | 0 | 322; 672 | 12.8; 46 | 285; 6.0 |
| Checks off | 131,300; 124,700 | 105% | 0 | 137; 532 | 12.9; 50 | 406; 9.0 |
| Checks on, no violation | 123,900; 149,400 | 83% | 0 | 266; 799 | 13.6; 60 | 42; 9.2 |
| Target | | 85% | 0 | p99 of 60 | 9; 60 | 60; 9 |

The collapse is gone. The one pair with checks misses the ratio by two points, and the control varies by much more than that. The light client misses its target in every run,
its writes about tenfold beside 600 clients.

## The light client

The guess was that too much credit was in flight. A trace of queueing, service and loop times found three other causes.

1. **The fair queue was not fair.** A connection entered it with its first frame, but its turn advanced the virtual time by all its frames. That time ran ahead of the
   waiting connections, so a new frame followed most of them. The queue now orders by start time. With only that change, one run had a write p50 of 18 ms, but a p99 of 324 ms.
   In its trace light frames still queued for up to 337 ms, probably behind connections with equal start times, so they now bypass the queue.
2. **An index flush began by encoding every session in one task,** and 600 clients on 200 buckets are 120,000 sessions. The longest tasks took 25 to 70 ms, and stack samples
   showed that encoding. A bucket's state is now encoded in a later task, or before its next entry is applied.
3. **A window of 1 MiB was 16 to 26 ms of work,** and its large WAL writes had slow fsyncs. Beside a light client, the window now converges on a target latency.

All runs are `bin/time-overload` on otherwise idle 32-core AMD EPYC VMs, whose disks differ. The variants of one group alternated on one VM.

| Group | Variant | Thousand writes/s | Light client: write p50, ms | Write p99, ms | Lookup p99, ms | Lookup p99.9, ms |
|---|---|---|---|---|---|---|
| 1 | Before (5b64761d) | 80, 89, 68 | 424, 436, 623 | 1,655, 1,442, 1,753 | 10.1, 9.5, 7.1 | 49, 79, 58 |
| | Causes 1 and 2 fixed | 79, 91, 98 | 43, 34, 25 | 114, 152, 84 | 6.1, 8.5, 9.7 | 13, 20, 16 |
| 2 | The same, with a fixed 1 MiB | 123, 120 | 25, 21 | 61, 164 | 9.0, 9.2 | 26, 17 |
| | A target of 15 ms | 112, 113 | 17, 17 | 106, 37 | 8.3, 7.2 | 23, 16 |
| | A target of 10 ms, chosen | 117, 103 | 12, 12 | 25, 23 | 6.6, 6.3 | 12, 12 |

The target costs about a tenth of the throughput while a light client writes. On a disk whose fsync alone exceeds it, the window stays at its minimum of 256 KiB; that cost was not measured.

**600 clients against 12,** with the light client beside both, in pairs. The control adds `--override clients.count=12 --override writes.max_in_flight=10000`. No write failed, and no run had a violation.

| Commit | Checks | Thousand writes/s: 600; 12 | Ratio | Beside 600: write p99; lookup p99, ms | Beside 12 |
|---|---|---|---|---|---|
| 7b6674d7 | On | 76; 88 | 87% | 38; 7.1 | 43; 4.2 |
| | On | 74; 76 | 97% | 30; 6.5 | 55; 5.0 |
| | On | 64; 86 | **75%** | 29; 6.1 | 32; 6.1 |
| | Off | 74; 89 | **83%** | 42; 6.7 | 29; 4.2 |
| a014932a, on another VM | On | 83; 117 | **70%** | 31; 7.3 | 25; 6.3 |

The light client meets its limits in every run. The ratio misses 85% in three pairs of five; the cause was not traced, and no pair ran without the light client. The other pairs of a014932a
are incomplete, because nodes exited at startup, probably by the crash that d2f86e0d removed.

## One row per request

The target is 60% of the server CPU time of 0.2.0, **and it is missed.** In a profile of lookups from 200 clients, two thirds of a shard's time is in the kernel: sends take 43% of the shard,
polling and sleeping 17%, and receives 8%. With upserts, system calls are half of a shard, and WAL syncs add a fifth to it.

Two attacks are in the commit "Try paced polling and direct socket writes for many small requests", and were removed again:

- **Paced polling.** A shard that reads over 5,000 client packets a second pauses for up to 250 µs before it polls, so that packets wake no thread.
- **Direct writes.** A response goes to the socket without Netty's pipeline and promise.

`ClientBenchmark#measureClientCounts` ran on 8 cores in all, three times in turn with three repetitions each. A benchmark of 1,000 keyed writes/s ran on other cores and the same disk. The floor is `EchoBenchmark`:
six threads that answer frames of the same sizes with one read and one write, at about twice the lookups' rate. The figures are µs of server CPU time per request: the median, and the range.

| | Upserts: 200 clients | 2,000 | Lookups: 200 clients | 2,000 |
|---|---|---|---|---|
| 0.2.0 | 80 (71–91) | 42 (36–49) | 31 (26–44) | 25 (22–30) |
| Now | 84 (67–99) | 41 (36–45) | 31 (25–35) | 26 (23–31) |
| Paced polling | 81 (70–94) | 40 (34–46) | 27 (24–37) | 26 (21–28) |
| Direct writes | 75 (67–123) | 39 (36–47) | 31 (26–33) | 24 (21–29) |
| Target | 48 | 25 | 19 | 15 |
| Sockets alone | | | 12.6 (11.7–13.4) | 13.0 (12.0–13.2) |

Neither attack gains beyond the ranges, and the pause delays every lookup and confirmation. The floor does not forbid the target, but it leaves a lookup from 2,000 clients
2 µs for its frame, its confirmation and the index. Upserts have more room; longer rounds for them were not tried.

## No load, and lookups alone

Three alternating runs of `ClientBenchmark#measureLatencies` and of `workloads/lookups.yaml`, the latter for 15 s. In the second pair, the host withheld the CPUs for about 300 s in each run.

| | Idle lookup p50, ms | Idle upsert p50, ms | Lookups alone, millions/s |
|---|---|---|---|
| 0.2.0 | 0.21, 0.25, 0.21 | 0.82, 0.91, 0.82 | 1.9, 2.3, 4.1 |
| Now | 0.20, 0.48, 0.27 | 0.84, 2.52, 1.03 | 3.1, 3.9, 3.0 |

Lookups alone are not slower, within a wide range. The idle latencies are equal in the first pair and a quarter higher in the third, so these runs do not settle them.

## The rules of release 0.4.0

A client sends a request only with credit for the shard, whose memory the node divides among the connections: in advance
while there is enough, and otherwise on demand and in fair order. Writes and lookups have separate credit. Overload therefore
queues at the clients, and no write is sent twice because a node is busy. A bucket that holds a quarter of the memory gets no more
requests until it has answered half of them. Credit that stays unused is reclaimed when it is scarce.

A shard passes the write frames of its connections to the buckets in fair order too, and keeps at most 6 MiB between that and their
results. A light connection, with at most 16 KiB unanswered and 250 kB/s, bypasses both the order and that limit. It still waits behind the frames
that have passed, so beside it the limit follows the shard's rate: it holds 10 ms of work, or six round trips if that is longer, and at least 256 KiB.

Connections of [low priority](../docs/guides/client.md#priorities) have their own credit and queue. While a shard has other requests, their writes only fill that limit up to 192 KiB, and
get one of eight index reads.

A caller with a [quota](../docs/operations/quotas.md) gets credit only at its node's share of that rate.

Every request carries the time that it [may still wait](../docs/guides/client.md#overload), so no clocks are compared. A leader logs an expired write as such instead of evaluating it, which
leaves no gap in its session, and skips the disk read of an expired lookup. An evaluated write cannot expire, so a leader keeps no more unapplied entries than it
applies in 200 ms, between 256 KiB and 4 MiB.
