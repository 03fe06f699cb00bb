# A stream stalled silently if only its own frames were lost

Status: fixed.

**Found by** the simulator's new fault [`DEAD_CONNECTION`](lost-replies-stall-bucket.md), in 7 of the first 47 seeds of a batch (such as 62000019). It was not reproduced on real processes.

**Symptom.** A reader got no further changes of some buckets, and no error.

**Cause.** The server received neither its credit nor its requests for buckets, but kept sending heartbeats, so the reader took the connection for healthy.

**Fix.** A heartbeat counts the subscription's frames that the server has received, and blocks replace at most three heartbeats in a row. The reader reconnects after 50 heartbeats that leave a frame unacknowledged without progress, or after 5 s without any answer to a subscription.
It counts heartbeats instead of time, because a congested network can delay them by many seconds.

**Test.** `ReaderFailoverTest.readerReplacesConnectionThatCarriesOnlyTheServersFrames` fails without the fix.

**Cost.** Stream protocol version 3, and one small frame per 800 ms on a busy subscription. Detection takes 10 s, or up to 40 s while other changes arrive.
That weakens no promise: the 1.1 s are for a silent node and the failover's 1 s for a failed one, and this node is neither.
