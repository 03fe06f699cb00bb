# The packet rate is limited in the transport, by a setting

## Problem

Every client talks to every shard. At 1.5M writes/s a client submits 250 batches of writes and 250 of lookups a second, which reach 81% and 28% of
60 nodes. With one shard per node, that is on paper, per node and second:

| Traffic | Frames |
|---|---|
| Requests, and as many responses | 16,000 each |
| Stream blocks: 36 readers, 2 tables, every 20 ms | 3,600 |
| Appends and acknowledgments, 6 peers | 2,400 |
| ReadIndex rounds, two in flight per peer | up to 14,000 |

The test machines tunnel their network in user space, and a single round trip costs 230 to 550 µs of CPU. That would be more than a node's 4 cores.

## What a packet really costs

An echo benchmark on an 8-core machine, with 60 connections to 3 others; cores are those of the two tunnel processes on the client:

| Round trips/s | Cores | µs each |
|---|---|---|
| 4,000, spread evenly | 0.84 | 210 |
| 4,000, in bursts every 2 ms | 0.63 | 160 |
| 10,000 | 0.73 | 73 |
| 25,000 | 1.00 | 40 |

The tunnel batches by itself, so the estimate was too high by a factor of five or more. The same test showed 198 MB/s as a machine's limit. That was wrong too:
it was the limit of three senders, and one machine received 296 MB/s from 57.

## Options

1. **Forward through a few nodes.** The fewest connections, but a second hop and copy for every request. Not built.
2. **Pace by the measured round trip.** It needs no setting, but a round trip does not tell what a packet costs: between zones it is long and packets are cheap, and a
   shard with 2,000 clients would answer each only twice a second. Not built.
3. **A limit on socket writes per event loop, off by default.** Connections take turns, and below the limit nothing waits. One class serves requests, responses,
   streams and replication. Chosen.

Six 4-core servers at 150,000 writes/s, with 60 clients whose batches were scaled to a fleet's, and 4 readers; one run each, two servers sampled:

| Limits (server; client) | Server TCP segments/s, in and out | Tunnel cores on a server; on a client machine |
|---|---|---|
| None | 35,000 and 66,000 | 0.85; 1.12 |
| 4,000; 600 | 28,000 and 48,000 | 0.83; 1.05 |

So on a few machines the limit saves a quarter of the packets and hardly any CPU. It was kept for the large runs, where a node's packets go to many
machines and the tunnel cannot batch them. They were not repeated without it, so its gain there is unproven.

## What went wrong

- **Credit was capped at 10 ms, also while connections waited.** On a saturated one-core node a loop iteration takes far longer, so only six connections were
  flushed in each. Clients took the node for silent, and 39 lookups timed out. With the fix, and a lower peer rate, lookup p99 at 3,000 writes/s per node
  fell from 6.4 s to about 0.8 s.
- **The limit applied to the control endpoint.** With 750 nodes, the controller's Raft messages queued among the heartbeats, and it went through 73 terms
  without a stable leader. The control endpoint is now exempt.
