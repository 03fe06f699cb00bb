# HTTP connections at the limit, and responses that fail

## Problem

At its connection limit, the JDK's HTTP server closes each new connection. Idle clients therefore made `/health` fail, and an
orchestrator would kill a working node. Over HTTP/1.0 it ends a stream by closing the socket, so a failed scan looked complete.

## Options

| Option | Result |
|---|---|
| A shorter idle timeout | Not built. Clients that reconnect fill the limit again. |
| A second port for `/health` | Not built. The node would look healthy and serve nobody. |
| Evicting from the JDK's server | Its API exposes no connection before a request's head is complete. |
| Netty's HTTP codec, with handlers still on virtual threads | Chosen. A new connection closes the one that has waited longest for its client. |

A body's wait counts from the start of its request; otherwise a client that sends a byte a second would never be the oldest. Requests that
wait for the cluster cannot be evicted, so they may take only 7/8 of the connections.

For HTTP/1.0, the first idea was to reset the connection on failure. A TCP proxy may turn a reset into a normal close, and a killed node
cannot append an error line, so scans and streams refuse HTTP/1.0. Every other response has a `Content-Length`.

## The cost of Netty

`HttpBenchmark`, in three alternating runs on a separate, somewhat noisy 32-core machine. Latencies are those added to the Java client's.

| Server | p50, ms | p99, ms; target 1 | One stream, changes/s |
|---|---|---|---|
| The JDK's (0.2.0) | 0.27 | 0.3 to 1.1 | 156k to 372k |
| Netty (123ef22) | 0.48 | 0.7 to 1.5 | 179k to 272k |

Handlers waited for requests and writes in `Object.wait`, from which the JVM resumes a virtual thread through its unblocker thread.
A `Condition` and a `CountDownLatch` avoid that context switch. The three versions below ran concurrently, three times, on rotating sets of
8 cores of a shared 32-core machine with a load average of 33 to 57. Cells give the median and range of nine measurements. CPU time is that
of the whole command, with compilation and clients.

| Server | p50, ms | p99, ms | One stream, changes/s | CPU seconds |
|---|---|---|---|---|
| The JDK's | 0.37 (0.30 to 0.41) | 0.77 (0.59 to 1.11) | 306k (261k to 361k) | 414, 407, 453 |
| Netty with monitors | 0.59 (0.44 to 0.69) | 1.19 (0.81 to 1.79) | 246k (206k to 306k) | 477, 433, 523 |
| Netty with locks | 0.50 (0.36 to 0.63) | 1.05 (0.55 to 1.47) | 253k (223k to 279k) | 448, 438, 484 |

The medians recover about a third of the added latency, but the ranges overlap, and streams gain nothing measurable. Each response and
each 64 KiB chunk still passes to the event loop while its handler waits. Encoding the next chunk meanwhile was not built: it needs a second
buffer per stream, and changes when a send timeout and an eviction apply.
