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
