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

## Measurements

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
its writes about tenfold beside 600 clients. The cause was not investigated.

**One row per request.** `ClientBenchmark#measureClientCounts` on 8 cores in all, with one repetition of 3 s on each of three fresh clusters. Server CPU per request:

| | 0.2.0, µs | 9388ef50, µs | Ratio of the medians |
|---|---|---|---|
| 200 clients, upserts | 85, 116, 68 | 105, 77, 115 | 124% |
| 2,000 clients, upserts | 47, 59, 59 | 54, 55, 65 | 94% |
| 200 clients, lookups | 30, 33, 25 | 46, 30, 40 | 131% |
| 2,000 clients, lookups | 26, 27, 30 | 32, 38, 33 | 120% |

The target of 60% is missed. The ranges overlap except in the last row, which is a regression.
