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
