# One other request makes every chunked HTTP request fail

Status: fixed.

- **Found by** an independent tester (a model) of the core. Build 4e0750cc has it too.
- **Symptom:** On a node with a heap of 768 MiB, an 8-byte lookup with `Transfer-Encoding: chunked` got status 503 after 5 s, while one write of 30 KB waited for a killed node, or one client was idle after the head of a chunked request.
- **Cause:** A body without `Content-Length` reserved the maximum of 8 MiB before its first byte, which is such a node's whole budget.
- **Fix:** It reserves memory as its chunks arrive. Such a request holds memory while it waits for more, so several long ones could deadlock. Only as many as fit the budget at their maximum may therefore exceed the free 4 KiB at a time.
- **Test:** `ChunkedRequestIT.idleRequestsKeepOutNoOther` fails without the fix. `concurrentLongBodiesDoNotDeadlock` passes without it too, and guards that limit.
- **Cost:** One more call per chunk. A client that stalls beyond 4 KiB still delays other long chunked bodies until it is disconnected after 60 s.
- **Rerun:** The script passes with both triggers.
