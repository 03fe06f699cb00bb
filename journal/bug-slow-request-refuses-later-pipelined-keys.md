# One slow request makes a deep pipeline's later new keys fail

Status: open. It is a regression from the fix for [queued repetitions](bug-queued-repetition-applies-twice.md). That fix stays, because a write that applies twice is worse.

An independent tester (a model) of the server's fixes found it with default settings, on a bucket that was expiring keys. One connection kept 300 keyed writes (55 KB) in flight, and read one response 17 s late.
From 12 s later, every new key got status 504, for 190 s and about 83,000 writes. A depth of 32 passes. No write is lost or applied twice.

**Cause.** `ReadPauses` adds twice the delay to the age of all input until `BacklogTracker` shows that the client's send buffer holds nothing older.
With over 16 KiB in flight, full reads keep invalidating the mark of a short read. That leaves the [rule that counts bytes](bug-pipeline-accumulates-stalls.md), which needs up to two rounds of over 16 MiB.

**Rejected fixes.** These were judged by reading, and none was run against a cluster.

- Counting only the pauses since a request reached the receive buffer ends the symptom in the test below. But a repetition that waited in the client's send buffer would again be dated as new.
- Accepting an empty socket between full reads has the same flaw, since a client that is still sending its backlog also leaves the socket empty at times.
- Forgetting the delay after a fixed time [has applied writes twice before](bug-pipeline-accumulates-stalls.md).

**Untried.** A receive window that stayed open during the delay would show that the gateway held nothing back at the client. The count of unread bytes cannot show that, because the kernel also charges each packet's overhead to the buffer.

**Test.** `PipelineAgeTest.slowRequestDoesNotAgeRequestsSentAfterItsBacklog` is an expected failure.
