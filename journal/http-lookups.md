# Lookups over HTTP without a thread per request

## Problem

With 24 callers, a Go service got 7,100 lookups/s over HTTP, and the Java client 34,000. The first suspect was the second hop: two thirds of the requests reach a node
that does not lead their bucket. But the gateway's client sends every lookup over TCP, also to its own node, and the Java client's whole path costs the servers only 30 µs.
The other 130 µs were spent on the way there and back: the connection's event loop woke its virtual thread, which woke the client's loop, which woke the
virtual thread, which woke the event loop to write, which woke the virtual thread again. Each timed wait also scheduled and cancelled a timer. All of that runs on
the cores that the shards leave.

## Options

| Option | Result |
|---|---|
| Redirects, or a routing table for HTTP clients | Not built. A redirect costs a round trip, and every language would need the bucket hash. |
| Virtual threads whose carrier is the event loop | Not built. The JDK has no public way to choose a scheduler. |
| Asynchronous handlers for every route | Not built. Scans, streams and the memory budgets are simple because they block. |
| An inline attempt on the event loop, which passes anything unusual to the blocking handler | Chosen. A lookup has no effect, so dropping an attempt is always safe, and errors keep one implementation. |

A connection also remembers its last authentication. Before, every request verified its token's signature or parsed its certificate. That gain was not measured.

## Measurements

`HttpBenchmark#measureClosedLoopRates`: 24 callers with plain sockets, three nodes of two cores. The machine was shared, with a load average of 26 to 65, so the rates
vary widely, and the versions did not alternate. Each cell has the runs after the warm-up, and CPU time is that of all servers per lookup.

| Version | Java, lookups/s | HTTP, lookups/s | Ratio | HTTP, µs of CPU |
|---|---|---|---|---|
| Before | 29k, 38k, 29k | 21k, 20k, 14k | 0.73, 0.54, 0.48 | 164, 159, 191 |
| Inline | 36k, 33k, 21k | 32k, 22k, 11k | 0.89, 0.66, 0.53 | 102, 120, 195 |
| Inline, again | 29k, 38k, 39k | 28k, 34k, 35k | 0.97, 0.90, 0.89 | 110, 94, 96 |

The old version's fifth appeared only in the first 24 s of its load (0.16 and 0.25), while the compiler was at work. The inline path starts at 0.33 to 0.36 and reaches 0.63 to 0.67 then.
