# HTTP streams of a lost client keep out all scans and streams

Status: fixed.

- **Found by** an independent tester (a model) of the core.
- **Symptom:** Four clients followed a quiet table, and their packets were then dropped. The node, which had four slots, still refused every HTTP scan and stream after 150 s.
- **Cause:** The client timeout covered a write only until the kernel had taken it. A position line every 5 s never fills the send buffer, so only the kernel's retransmission timeout of about 15 minutes ended the stream.
- **Fix:** A followed stream ends once `TCP_INFO` shows that its client has acknowledged nothing for the client timeout. `TCP_USER_TIMEOUT` also [reset slow readers](slow-http-reader-is-reset.md). The JDK lacks that option, so the server exports `sun.nio.ch` for the descriptor.
  Keepalive probes would not do, since none is sent while data is unacknowledged. Netty's epoll transport has the option, but the dating of requests and the graceful stop are built on its NIO transport.
- **Test:** `LostClientTest` fails without the fix. In the rerun of the script, a scan succeeds after 60 to 75 s.
- **Cost:** One JVM option. Other systems than Linux keep the kernel's timeout.
