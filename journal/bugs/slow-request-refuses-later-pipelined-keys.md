# One slow request makes a deep pipeline's later new keys fail

Status: ended. Outcome: right.

**Ended by** [timed keys](../timed-idempotency-keys.md). The gateway no longer dates requests; `ArrivalClock`, `BacklogTracker`, `ReadPauses` and their tests are deleted. `HttpRepetitionIT.newKeyBehindSlowRequestApplies` checks it on a real process.

The rest of this file describes release 0.3.0. It is a regression from the fix for [queued repetitions](queued-repetition-applies-twice.md). That fix stays, because a write that applies twice is worse.

An independent tester (a model) of the server's fixes found it with default settings, on a bucket that was expiring keys. One connection kept 300 keyed writes (55 KB) in flight, and read one response 17 s late.
From 12 s later, every new key got status 504, for 190 s and about 83,000 writes. A depth of 32 passes. No write is lost or applied twice.

**Cause.** `ReadPauses` adds twice the delay to the age of all input until `BacklogTracker` shows that the client's send buffer holds nothing older.
With over 16 KiB in flight, full reads keep invalidating the mark of a short read. That leaves the [rule that counts bytes](pipeline-accumulates-stalls.md), which needs up to two rounds of over 16 MiB.

**Rejected fixes.** These were judged by reading, and none was run against a cluster.

- Counting only the pauses since a request reached the receive buffer ends the symptom in the test below. But a repetition that waited in the client's send buffer would again be dated as new.
- Accepting an empty socket between full reads has the same flaw, since a client that is still sending its backlog also leaves the socket empty at times.
- Forgetting the delay after a fixed time [has applied writes twice before](pipeline-accumulates-stalls.md).

**Failed attempt.** A second developer (a model) ignored a delay if `TCP_INFO` showed, at its end, a receive window of at least 16 KiB, no data for 1 s and no unanswered packet. The gateway then held nothing back at the client.
The test below passed. On real processes with `session.timeout=100s`, 22 of 5,673 later keys failed at a depth of 300. At a depth of 1,000 the window closes, and all 4,690 failed.

The change was discarded, because it applied a write twice. With `session.timeout=10s`, a link was cut for 13 s during a scan that had further requests behind it. A repetition that was sent meanwhile arrived 27 s late, by retransmission.
It applied again in both runs, and got status 504 in both runs without the change. An open window does not distinguish a client that has nothing to send from one that waits to retransmit.

**Test.** `PipelineAgeTest.slowRequestDoesNotAgeRequestsSentAfterItsBacklog` is an expected failure.
