# HTTP streams of history exhausted the heap

Status: fixed.

**Found** by an independent tester (a model) of the clients. The five streams that a node with 1 GiB admits crashed it when they replayed history from S3.

**Cause.** A stream was assumed to take 50 MiB and was charged nothing. In history, its four workers took about 250 MB.

**Fix.** The pool `http_streams` displaces the row cache. A stream is charged 32 MiB, and reads history with one worker, which first waits for 80 MiB.
While others wait, a worker closes its files 2 s after its first result and queues again, so a stalled consumer blocks nobody.
The pool of scans was rejected: with a full row cache it admits one reader, so a slow scan would stop every stream. Both charges are estimates from the buffer sizes.

**Tests.** `HttpResourcesIT.streamsOfHistoryShareMemoryThatAStalledConsumerReleases` checks the charge, the turns and the offsets. Without the fix it fails on the missing charge, not by a crash.
The reproduction passes: each of the five consumers read 128 to 142 MiB in 47 s.

**Cost.** An HTTP stream decodes history on one thread instead of four, and fetches again what it had prefetched when its turn ended. Even an idle one takes 32 MiB from the caches.
