# A graceful stop resets unaccepted HTTP connections and cuts followed streams

Status: open.

- **Found by** the developer (a model) of the [wait for HTTP requests](bug-http-graceful-stop-cuts-requests.md).
- **Symptom:** A request whose connection the node has not accepted yet gets a reset. It has no effect, but its client cannot know that. A stream with `follow=true` ends without its final chunk.
- **Cause:** Closing the port resets the connections in the kernel's accept queue. The stop does not wait for followed streams, which have no end.
- **Possible fix:** Accepting the queued connections first would make resets rarer, but a handshake can still complete between the last `accept` and the `close`. A followed stream could end with a position line, but a client that resumes only after an error would then stop silently. Both are untried.
- **Test:** `GracefulStopTest.answersRequestInTheAcceptQueue` and `HttpResourcesIT.gracefulStopEndsAFollowedStreamWithItsPosition` are expected to fail.
