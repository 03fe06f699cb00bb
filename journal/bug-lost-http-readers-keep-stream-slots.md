# HTTP streams of a lost client keep out all scans and streams

Status: fixed.

- **Found by** an independent tester (a model) of the core.
- **Symptom:** Four clients followed a quiet table, and their packets were then dropped. The node, which had four slots, still refused every HTTP scan and stream after 150 s.
- **Cause:** The client timeout covered a write only until the kernel had taken it. A position line every 5 s never fills the send buffer, so only the kernel's retransmission timeout of about 15 minutes ended the stream.
- **Fix:** A followed stream sets `TCP_USER_TIMEOUT` of its connection to the client timeout. Setting it on the listener [reset slow readers of finite responses](bug-slow-http-reader-is-reset.md). The JDK lacks that option, so the server exports `sun.nio.ch` for the descriptor.
  Keepalive probes would not do, since none is sent while data is unacknowledged. Netty's epoll transport has the option, but the dating of requests and the graceful stop are built on its NIO transport.
- **Test:** `LostClientTest` fails without the fix. In the rerun of the script, a scan succeeds after 75 s.
- **Cost:** One JVM option. The client of a followed stream is now also disconnected if its receive window stays closed for 60 s while the send buffer has room. Other systems than Linux keep the kernel's timeout.
