# A graceful stop resets unaccepted HTTP connections and cuts followed streams

Status: open for followed streams, and for a handshake that is incomplete when the port closes.

- **Found by** the developer (a model) of the [wait for HTTP requests](http-graceful-stop-cuts-requests.md).
- **Symptom:** A request whose connection the node has not accepted yet gets a reset. It has no effect, but its client cannot know that. A stream with `follow=true` ends without its final chunk.
- **Cause:** Closing the port resets the connections in the kernel's accept queue. The stop does not wait for followed streams, which have no end.
- **Fix:** The node accepts the queued connections just before it closes the port. In its first 30 s, a restarted node holds requests until it can serve them, instead of answering 503.
- **Rerun:** Six restarts under HTTP writes, with `/ready` polled every 5 s, failed none of 56,581 requests.
- **What remains:** A socket cannot refuse new handshakes while it completes begun ones. A followed stream cannot outlive its node, and a final chunk would be worse than the cut: a client that follows the manual, like `examples/python`, resumes only after an error and would stop silently.
- **Checked again:** `examples/python` does return at a clean end, so the cut stays. A socket filter that drops new SYN packets before the port closes could spare begun handshakes. It needs native calls, and was not built.
- **Tests:** `GracefulStopTest.answersRequestInTheAcceptQueue` and `HttpEndpointTest.holdsRequestUntilStartedOrUntilTheHoldEnds`. `HttpResourcesIT.gracefulStopEndsAFollowedStreamWithItsPosition` is expected to fail.
- **Cost:** A request to a node that cannot start waits up to 30 s for its 503.
