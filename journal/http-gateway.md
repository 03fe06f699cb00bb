# The HTTP gateway's memory

## Problem

The HTTP API runs inside a storage node and calls the Java client, so its buffers share the heap with the replicas. Its first limits were
constants: 64 MiB of request bodies, 64 scans and streams, and nothing on results. Only the binary protocol had been tried under a small heap.

| Load on a node with a 512 MiB heap | Constant limits | Limits from the heap size |
|---|---|---|
| 200 concurrent writes of 1 MB | OutOfMemoryError | All applied |
| 200 concurrent bodies of 8 MB | OutOfMemoryError | All refused |
| 70 clients that request a stream or scan of 1 million rows, and read nothing | OutOfMemoryError | 2 admitted, 68 refused |

The wrong guess was that a body costs its own size. It also exists as characters, a string, a row and an encoded operation. A stalled stream
fills the client's 16 MiB buffer, and kept its slot forever, because the JDK's server has no write timeout.

## Options

| Option | Result |
|---|---|
| A separate gateway process | Not built. It would isolate the node, but is a second service to deploy. |
| `sun.net.httpserver.maxRspTime` | Not used. It limits the whole response, so it would end healthy streams. |
| Budgets from the heap size, and a watchdog that interrupts a write blocked for 60 s | Chosen |

A request's first 4 KiB are outside the budgets, so that one slow sender of a large body does not hold up ordinary lookups and writes.
