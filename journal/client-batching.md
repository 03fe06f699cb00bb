# Client batching and failure detection

## Problem

A flush per request costs about twenty times the CPU of a batched one, but a fixed linger adds its whole length to every request of
an idle client. The client also has to leave a silent leader within about a second, without dropping one that is only slow.

## Batching

Requests gather per shard until the event loop has run the tasks that were already queued, so frames grow when the loop is busy. That
alone does little for a client that submits single rows at a moderate rate: its loop is never busy. So a frame of writes also waits
until an interval has passed since the previous one, but only while earlier writes are unanswered. Lookups never wait.

One client, single-row upserts at 50,000/s, three nodes, three alternating 3 s runs on a shared machine
(`ClientBenchmark.measureWriteCoalescing`):

| Interval | Server CPU per write | Client loop CPU per write |
|---|---|---|
| 0 | 103, 95, 88 µs | 13.3, 13.6, 11.5 µs |
| 250 µs | 85, 75, 76 µs | 14.7, 11.9, 12.3 µs |
| 1 ms | 81, 69, 65 µs | 14.4, 10.6, 11.0 µs |

The default is 250 µs: it gains 17% of the servers' CPU and adds at most a quarter of an idle write's 1 ms, where 1 ms gains 25% and
can double it. The interval was expected to save client CPU too, and did not. Latency was not measured in this comparison.

Netty runs its task queue until it is empty, so a task that resubmits itself, as a long scan does, would keep the sockets waiting.
The event loop therefore has its own queue, and runs only the tasks that were there when it began.

### A saturated shard

In a closed loop with Zipf 0.99, write p99 is 2 to 5 s although the mean is 0.25 s. The guess was that a shard which reads up to 4 MiB
per client in one iteration delays its own commits, and so limits the hot bucket. Single runs on a shared machine, with `shards=3`:

| Variant | Upserts/s | Write p99 |
|---|---|---|
| As built | 1.32M | 1.9 to 2.4 s |
| One read of 32 KiB per client and iteration | 1.04M | 1.1 to 1.7 s |
| The same with a coalescing interval of 40 ms, until the run stalled after 10 s | 1.25M | 0.9 s |

At half scale the read limit also halved p99, at equal throughput. It gained no throughput, so it was not kept.

Three smaller changes follow their shares of a profile, and were not timed alone: a ring instead of a hash map for lookup tags (11% of a
client that only looks up), entry buffers that a busy bucket keeps (2% of a node), and an ASCII test before UTF-8 validation (1.4%).

## Silence

Considered and not built: closing a connection after a second of silence. A large write on a slow link would then never get through.
Instead the connection stays open and is marked suspect, its buckets try the other replicas with a 4 KiB window, and whichever result
arrives first counts. Silence is counted in timer ticks, so a pause of the client itself is not blamed on the server.
With one node of three paused, the longest request took 1.08 to 1.10 s; killed, 76 to 325 ms.

At first, a suspect connection's lookups were retried and their late answers dropped. Under an overload in which every answer took
more than a second, writes still completed and lookups never did. The first answer to any transmission now completes a lookup.

## Rejected or unknown

Each write counts its transmissions that were not refused without effect. At its deadline, zero means rejected. Two rules came from
working through pipelined cases:

- Nothing is sent before a new connection has answered a ping. Otherwise every write to a dead node would be unknown.
- A permanent refusal may fail only the oldest writes. One in the middle would be resent to fill the gap in the sequence, and could
  apply after it was reported as rejected.

## A thousand connections

On 750 machines, one client thread fell behind. Two costs grew with the cluster: every tick visited every connection, and every attempt to reconnect to a dead node visited every active queue. Both are gone.
With 40 connections open, a lookup every 100 ms allocated 10,462 B before and 768 B after, the same as with one connection (`ClientCostTest`).

The guess was that this would matter under load too. It does not. `ConnectionCountBenchmark`, 1,000 connections to a stub, three alternating runs on a shared machine, CPU time of the loop per lookup:

| | Before | After |
|---|---|---|
| 10 lookups/s | 593, 655, 799 µs | 382, 382, 427 µs |
| 50,000 lookups/s | 15.3, 19.0, 17.0 µs | 18.6, 19.7, 20.0 µs |
| The same with a tenth of the nodes dead | 18.6, 20.1, 18.7 µs | 19.8, 19.5, 17.4 µs |

The later version was slower in all three pairs of the second row; the cause was not found. With 10 nodes that rate takes 4 to 6 µs. The likely difference is the system calls of a frame per lookup: 50 lookups a second to each node
share no frame unless they wait 20 ms or more. A saturated loop does that by itself, and sustained 200,000 lookups/s at 5.0 µs with a p99 of 95 ms. Several loops per client were not built.
