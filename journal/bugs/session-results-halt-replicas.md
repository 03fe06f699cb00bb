# The results that clients leave behind halt every replica

Status: fixed.

Two independent testers (models), of storage and of replication, found it. About 140 short-lived clients that each had 6,000 writes rejected, or 1,400 whose writes applied,
made all replicas exit with `payload of 31717883 bytes exceeds the limit of 31457280`, again after each restart. On 32 buckets the results filled the heap instead.

## Cause

Only a session's next write confirmed its results, and only a write expired sessions. No limit or budget counted the results, and a log cut threw once they exceeded 30 MiB.

## Fix

- A snapshot may have 200 MiB, travels in fragments, and keeps the log if it is larger. See [size limits](../size-limits.md).
- A client confirms its results after a second without writes, and in `close()`. A timer expires sessions.
- Results count in the memory budget. From 16 MiB in a bucket, or its share of a half-used pool, a session may have 32 writes in progress. From 48 MiB, or its share of a full pool, rejections are stored without their message.

Refusing new sessions was rejected, because a few killed clients would lock out all others for ten minutes, also on a cluster that was already hit. So was evicting results, which turns retries into unknown outcomes.

## Tests

`ReplicaHostTest.snapshotLargerThanFrameIsStoredAndReachesWipedFollower` fails on build 4e0750cc with the same exception. `SessionOverlayTest` and `ExpiryScenarioTest` cover the limits and the confirmations.
Both reproductions pass, and so does the variant that filled a heap of 512 MiB on 32 buckets.

Three nodes that build 4e0750cc had halted this way started on the fix, with all 1,001 rows and 1,144 changes and an equal audit. They accepted a write, and rebuilt a wiped node.

## Cost

One more log entry after a burst of over 32 writes or a rejection, and one when sessions expire. Above the limit, writers are slower. Replication protocol 3.
