# Deadlines

## Problem

With a client timeout of 2 s, a burst ended all successful writes, and none succeeded in the 10 s after it (`workloads/overload-timeout.yaml`).
The servers stayed fully busy, with writes whose clients had given up.

[Credit](admission.md) had been built against a collapse too, and it got two things wrong. It bounds bytes, and 12 MiB of increments to 2 kB rows are over 15 s of work.
It was also judged with closed loops and a timeout of 30 s, where a long queue costs only latency. In an open loop, a first-in, first-out queue that is longer than
the timeout serves nothing but expired requests. The client's own queue did the same: it sent its oldest write, which had the least time left.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Credit that follows the shard's rate | A feedback controller, in which stalled buckets hold the credit of healthy ones. The advances alone are seconds of work when a burst begins. |
| A window per client that follows its results | Its minimum, times all clients and buckets, is again seconds of work. |
| Serve the newest request first | A session's writes must apply in order. |
| Refuse an expired request batch | That leaves a gap in its session, so all later batches are refused too and sent again: overload would multiply load. |
| Log an expired write as a result | Chosen. It costs two bytes of log, leaves no gap, and is definite even if the write was sent before. |

## Design

- A request carries the time that it may still wait, not a point in time. A wrong clock can make it expire early or late, and never changes a result.
- The last half of a timeout, at most 2 s, is a reserve. The client sends nothing new within it, and the server starts nothing in its last three quarters, which are for the commit and the response.
- A write that was never sent has no fixed sequence number yet, so the client drops it and renumbers the rest. One that fails after a refusal keeps its number, and is sent again with a timeout of 0.
- The cost without overload is a varint per request batch or lookup, and one clock read per flush, frame and entry.

## What went wrong

The first version restored the throughput, but 84% of its failures were unknown outcomes. The steps below are cumulative, one run each, with three nodes of one core on a busy machine.

| Step | Writes/s in the burst | Failures | Unknown |
|---|---|---|---|
| Release 0.3.0 | 0 | 2,432,000 | 100% |
| Deadlines in the client and at evaluation | 33,000 to 35,000 | 1,631,000 | 84% |
| Expired batches move to the head of a bucket's queue; a started disk read saves its write for only 200 ms | 37,000 to 44,000 | 1,523,000 | 82% |
| After 32 ms of a round, each bucket gets one entry | 40,000 to 47,000 | 1,462,000 | 0.04% |

The second step was a guess from reading the code, and not the cause here. It stays for requests with different timeouts, and for an index on disk.
A trace then showed that each bucket was visited once in 5 s: a round gave each of 16 buckets 32 entries, which take 250 ms with these rows. Their writes could not even expire.

The simulator showed one more queue. A leader kept up to 4 MiB of evaluated entries, which can no longer expire, and on a slow disk that was over a second.
The first limit was what the leader had applied in the last 200 ms. It also cut the backlog of an idle leader to 256 KiB, which four fault tests need to be large.
The limit now falls only after a backlog has been seen to drain slowly.

The server's deadline was first in the middle of the reserve. On a machine with a load average of about 100, the answers to expired writes then missed the remaining 500 ms:
4% and 11% of the failures were unknown. With 750 ms they were 0% and 0.03%, at the same throughput.

With many buckets on disk, 256 reads ahead of each would outlast the 200 ms for which a read saves its write (computed). A shard now has about 512 pending.

## HTTP

At five times the capacity, deadlines alone left 13% of it for writes and 9% for lookups, and 86% of the failed writes were unknown. The node parsed every body, and wrote an error for each row.
A gate now refuses a request unparsed if the pending bodies exceed what was served in a third of its timeout. It stays open while recent requests succeed, so a stalled bucket does not close it.
Its first version looked at the last latency only. A stall at the start of a burst then admitted everything, and one run of two fell to 20%.

At that load the gate misses the target of 85%; the [figures](component-benchmarks.md#overload-and-many-clients) have 59% to 66%. Each refusal still costs an HTTP exchange, and in a profile
the optimizing compiler took 46% of the node's one core during the burst.

## Retries

Each write with an idempotency key had a queue and a backoff of its own, so a bucket that refused them got every waiting write again five times a second. They now share one,
and 2,000 refused writes cause fewer than 2,500 transmissions in 3 s.

The client's buffer was one semaphore, which a stalled bucket filled. Its last quarter is now for buckets that hold less than a sixteenth of what is free. That needs no detection of stalls, which a fast producer would outrun.

## All clients reconnect

`workloads/reconnect.yaml` had no failed request and no violation in three runs. Its first stalls were 7 to 9 s, and 12 to 15 s for readers. The guess was the client, whose buckets each polled for a replica
30 times a second. They now wait for a connection, and that changed nothing measurable. Most of the stall was the test's proxy, with a backlog of 1,024 and two new threads per connection.
With a larger backlog and pooled threads the stalls were 2.7 and 4.5 s, on a machine with a load average of 160. The workload's limit of 2 s has not been shown to hold.

## Limits

- A write that is evaluated and then stalls, as in a hung disk, still has an unknown outcome.
- An HTTP request without `timeout` has 30 s and passes no gate, whatever its client's timeout is.
- A bucket's queue is in arrival order. Clients with a long timeout can keep it longer than the timeout of others.
- The queues drain within one timeout, so with the default of 30 s an overload lasts up to that much longer.
