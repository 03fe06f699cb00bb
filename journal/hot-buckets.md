# A hot bucket on a saturated link

The suspension of streams that was chosen here has since been replaced by [priorities](network-priorities.md), and those by a [send window](send-window.md).

## Problem

At 2.5M writes/s on 60 nodes, about 6,000 writes/s timed out, all in the bucket of the hottest key, which takes about 12,500 writes/s. Its leader sent 125 MB/s,
the limit of its network, mostly to 36 live readers. It also lost one follower's heartbeats several times.

**Wrong guess:** the limit of 2 MiB in flight per follower. In the simulator, which has delays but no bandwidth, 60 clients wrote 12,500 times a second to one key
with one-way delays of up to 200 ms, and no write failed. The window only mattered at 400 ms (8,300 writes/s), and the backlog then cleared in 5 s. The fleet's round
trip was 30 to 50 ms.

## Reproducing it

Three servers of 4 cores, each with a delay of 15 ms and a link of 160 Mbit/s; one bucket with 12,600 writes/s from 60 clients; 36 live readers. The leader would need about
370 Mbit/s, of which replication is a ninth. This gave the fleet's errors, the lost heartbeats, and about as many failures per second. Without cap and delay, two such leaders
took 31,000 writes/s each with a p99 of 14 ms.

With a cap of 200 Mbit/s, a replication socket held 1.9 MB that TCP had not sent, and a quarter of its bytes were retransmissions. So TCP's congestion control is the limit, not
Raft's window. The fleet's sockets were not inspected, and a cap may drop more packets than its saturated tunnel did.

## Attacks

Runs of 70 s, in turn. A write fails after 30 s.

| Version | Writes/s acknowledged | Failed writes | Write p99 per 5 s, in the last 30 s |
|---|---|---|---|
| Before | 6,250, 6,320, 6,270 | 146,000, 158,000, 121,000 | 28 to 30 s |
| A window of 16 MiB | 6,530, 6,040, 6,280 | 116,000, 124,000, 150,000 | 27 to 30 s |
| `stream.compression=zstd` | 8,150, 7,950, 8,620 | 56,000, 82,000, 36,000 | 26 to 30 s |
| Suspend a quarter of the streams per step, down to a quarter; resume an eighth per second (one run) | 9,750 | None yet | 1.6 to 20 s |
| Suspend half per step, down to three; resume one per second (two runs) | 12,570, 12,340 | None | 0.3 to 5 s |
| The same, only after packet loss (kept; the last two runs were not in turn) | 12,440, 12,640, 12,460 | None | 0.3 to 14 s in the first; 0.2 to 1.4 s |

The first suspension was too mild. Resumed readers catch up, so nine of them still filled the link, and the leader lost its followers.

**The price is the readers' lag:** their delivery p99 ended at 51 to 66 s, against 44 to 50 s while half the writes were not getting through. The link cannot carry both, and a reader
can catch up from the WAL or from history. After the last run the cap was lifted; all readers caught up, and the final comparison found no violation.

## Telling the network from the CPU

The trigger is a bucket with more than three readers, 1 MiB of uncommitted entries and a commit latency above 250 ms, for a second. Three nodes of one core, offered 150,000 writes/s over
loopback, met that too, and there a suspension frees no link.

| Further condition | Overloaded CPU | Capped link |
|---|---|---|
| None | All three nodes suspended streams | Suspended |
| More retransmissions per second than half the streams | One node did | Suspended |
| More than an eighth of the streams are in TCP's loss recovery (kept) | 0 of 80 were, in 42 checks | 25 of 34 were |

That state comes from `TCP_INFO`, so it needs the epoll transport. A link that queues without dropping packets never triggers a suspension.

## Should the codec or the shard count adapt?

No default changed. zstd alone carried 30% more writes here, but did not stop the failures, and it doubles the CPU time of readers, whose load the server cannot see. Switching to it during a
suspension would let about a quarter more streams run; that was not built. The fleet's gain came from zstd and one shard together, which were not measured apart there, and the
shard count is fixed when a data directory is created.
