# A graceful stop cut the HTTP requests in progress

Status: fixed.

**Found** by an independent tester (a model) of the clients. In six restarts, 114 requests ended without a response, and 33 of them had applied.

**Cause.** The shutdown hook neither stopped accepting HTTP requests nor waited for them.

**Fix.** Before its handover, the node closes the HTTP port, answers with `Connection: close`, and waits for the requests in progress, except streams with `follow=true`.
An open connection is served for at least 500 ms more, and later gets status 503. Keeping the port open with status 503 was rejected, because load balancers retry a refused connection more readily.

**Tests.** `HttpResourcesIT.gracefulStopCompletesARequestInProgress` fails without the fix. The reproduction passes: no unanswered write had applied.
It still counted [3 resets](graceful-stop-resets-connections.md) among 47,891 requests, presumably of connections in the kernel's backlog when the port closed. Its callers poll `/ready` only every 5 s, so they also got status 503 from the restarted node while it was starting.

**Cost.** A stop can take `shutdown.timeout` longer. `/health` and `/ready` are refused during it.
