# The packet rate follows the round trip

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

## First attempt: a setting

1. **Forward through a few nodes.** The fewest connections, but a second hop and copy for every request. Not built.
2. **Pace by the measured round trip.** It needs no setting, but a round trip does not tell what a packet costs: between zones it is long and packets are cheap, and a
   shard with 2,000 clients would answer each only twice a second. Not built.
3. **A limit on socket writes per event loop, off by default.** Connections take turns, and below the limit nothing waits. One class serves requests, responses,
   streams and replication. Chosen at first.

Six 4-core servers at 150,000 writes/s, with 60 clients whose batches were scaled to a fleet's, and 4 readers; one run each, two servers sampled:

| Limits (server; client) | Server TCP segments/s, in and out | Tunnel cores on a server; on a client machine |
|---|---|---|
| None | 35,000 and 66,000 | 0.85; 1.12 |
| 4,000; 600 | 28,000 and 48,000 | 0.83; 1.05 |

So on a few machines the limit saves a quarter of the packets and hardly any CPU. It was kept for the large runs, where a node's packets go to many
machines and the tunnel cannot batch them. They were not repeated without it, so its gain there is unproven.

### What went wrong

- **Credit was capped at 10 ms, also while connections waited.** On a saturated one-core node a loop iteration takes far longer, so only six connections were
  flushed in each. Clients took the node for silent, and 39 lookups timed out. With the fix, and a lower peer rate, lookup p99 at 3,000 writes/s per node
  fell from 6.4 s to about 0.8 s.
- **The limit applied to the control endpoint.** With 750 nodes, the controller's Raft messages queued among the heartbeats, and it went through 73 terms
  without a stable leader. The control endpoint is now exempt.

## Second attempt: no setting

With those limits, 60 nodes had a write p99 of 112 ms and a lookup p99 of 94 ms. A sixth of that fleet reproduces it: 10 servers, 250,000 writes/s,
36 live readers, and 60 clients on 10 machines, with batches a sixth as large. Each server and each sender thread then has the fleet's connections and frames.
An experimental build, not committed, changed its parameters every 15 s under one continuous load. Times are in milliseconds, as medians of 5 s samples.
The round trip is that of a probe beside the load. Equal settings differ by 15% in p99 and 3 ms in p50, so most of these differences are noise.

4 cores, one shard, unpinned; one sample per row:

| Attack | Write p50; p99 | Lookup p50; p99 | Delivery p99 | Round trip p50; p99 | Packets/s sent |
|---|---|---|---|---|---|
| No limits | 37; 102 | 22; 84 | 140 | 4.3; 22 | 18,400 |
| All flush limits 3,000, as in the first fleet | 51; 160 | 39; 132 | 170 | 3.0; 14 | 9,800 |
| Limits of 6,000 | 40; 113 | 25; 97 | 141 | 3.4; 20 | 14,000 |
| 3,000 at the client only | 42; 94 | 28; 78 | 126 | 3.5; 23 | 16,300 |
| For responses only | 44; 109 | 29; 98 | 134 | 3.7; 25 | 12,700 |
| For peers only | 38; 93 | 23; 77 | 125 | 4.6; 23 | 18,000 |
| A limit from the measured cost of a send: 10% of the loop's time | 42; 99 | 27; 78 | 141 | 4.5; 29 | 14,900 |
| A limit that adapts to keep 35% of the machine idle | 43; 112 | 29; 89 | 138 | 3.9; 18 | 11,700 |
| One confirmation round in flight, not two | 33; 92 | 21; 81 | 123 | 4.5; 26 | 18,000 |
| Confirmation by one follower | 39; 103 | 28; 89 | 155 | 4.7; 25 | 16,200 |
| Replication frames every 3 ms, not 1 | 41; 88 | 24; 69 | 123 | 5.1; 27 | 15,800 |
| Results of writes wait up to 10 ms; lookups never | 36; 80 | 19; 60 | 114 | 3.8; 21 | 15,300 |
| A lease | 41; 99 | 12; 50 | 136 | 4.8; 26 | 15,600 |

Every flush limit, fixed or adaptive, costs lookups more than the shorter round trip returns, because it delays them like any other frame. Only delaying
writes alone saved packets for nothing. The next rows add to that, with two alternating windows each:

| Attack | Write p99 | Lookup p99 | Delivery p99 | Round trip p99 |
|---|---|---|---|---|
| Results wait up to 10 ms, again | 94, 93 | 74, 74 | 131, 128 | 25 |
| Streams have their own limit of 2,000, which spreads a publication over its pause | 97, 74 | 78, 54 | 137, 120 | 21 |
| Publish every 20 ms, not 36 | 89, 116 | 73, 96 | 110, 135 | 34 |
| The same with a stream limit of 4,000 | 86, 94 | 66, 72 | 108, 133 | 24 |
| Publish every 10 ms | 93, 107 | 72, 87 | 110, 116 | 22 |
| Writes and results wait up to 20 ms | 87, 97 | 60, 68 | 118, 135 | 21 |
| Entries up to 20 ms apart, and frames 2 ms | 93, 89 | 67, 64 | 131, 127 | 20 |

The streams' attacks gained at most 15 ms of delivery, for half as much CPU again in the stream's thread, and were dropped.

The shard count mattered most. The rows are separate clusters, with two or three windows each. In the rows marked †, the blob store had filled up and tiering
had stopped, which was noticed only afterwards. The last two also have later changes to the shard's loop.

| Cores; shards | Writes wait | Write p99 | Lookup p50; p99 | Delivery p99 | Round trip p50; p99 | Packets/s sent |
|---|---|---|---|---|---|---|
| 4; 2, pinned † | 10 ms at the client | 142 | 31; 124 | 197 | 9.0; 40 | 23,400 |
| 4; 2, pinned † | 20 ms, results too | 131 | 22; 94 | 163 | 6.1; 28 | 17,800 |
| 4; 2, unpinned † | 10 ms at the client | 97 | 30; 85 | 137 | | |
| 4; 2, unpinned † | 20 ms, results too | 96 | 21; 64 | 130 | | |
| 8; 2, pinned | 10 ms at the client | 64 | 20; 54 | 110 | 7.3; 24 | 32,000 |
| 8; 2, pinned | 10 ms, results too; stream limit | 61 | 17; 47 | 106 | 6.4; 23 | 27,300 |
| 8; 4, pinned † | 10 ms at the client | 119 | 38; 116 | 219 | 16; 62 | 42,200 |
| 8; 4, pinned † | As chosen below | 110 | 26; 85 | 200 | 11; 49 | 32,100 |

Bytes are not the cause, which had been the guess. Plain TCP at 75 MB/s in and out of each machine, in 3,400 packets/s, had a round trip of 2.2 ms, and 6.6 ms at p99.
An almost idle network has 1.7 and 6.2 ms.

## Choice

- Writes wait at the client for half their latency, their results for two of the peers' round trips, and entries for two as well; each at most 20 ms. The round
  trip is the signal that the first attempt rejected. The cap answers its objection, and since packets lengthen the round trip here, the loop settles by itself.
  Below a round trip of 1 ms, results never wait.
- A node gets a shard per four cores, but two from 4 cores. That lowers the peak rate of a small cluster of large machines, which can set `shards`.
- The flush limits stayed, off, for one-core nodes, whose CPU they save. They were removed later (`70f79dc` still has them): they delay lookups like any
  other frame, which contradicts the [network's priorities](network-priorities.md), and no run with them met the latency limits.

On [60 machines](fleet-runs.md#60-servers-of-8-cores-with-default-settings), two shards were still too many for this network. One is not the default, because a node of 4 cores on an ordinary network needs two.
One connection per node instead of per shard would remove the trade-off, at the price of a hand-off between threads for each request. It was not built.

## Third attempt: fewer connections and acknowledgments

Ten servers of 4 cores at 250,000 writes/s, with 60 clients and 40 readers on 60 machines of 2 cores, so that a server has the fleet's destinations. The idle round trip was 3.1 ms, and 6 ms at p99.
A JVM used 1.4 cores: shards 0.72, WAL syncs 0.24, streams 0.18. So a write that is nearly an entry of its own cost the shards 29 µs, and streams were no bottleneck. The tunnel used 1.4 cores.

Packets that a typical server sent per second, from the sockets' counters, as data + bare acknowledgments. Latencies are typical p99s of 5 s, in milliseconds.

| Build, one run each | Requests | Peers | Streams | Write | Lookup |
|---|---|---|---|---|---|
| Before | 8,500 + 2,700 | 4,100 + 1,700 | 1,500 | 85–150 | 55–85 |
| The same with one shard | 6,100 + 1,600 to 9,600 + 2,100 | 3,400 + 1,500 to 4,700 + 1,700 | 1,450 | 60–230 | 27–43 |
| One shard and a lease | | | | 60–300 | 18–31 |
| [One connection per node](connection-per-node.md#from-five-nodes-on) | 8,000 + 2,000 | 6,100 + 2,500 | 1,600 | 70–135 | 35–65 |
| And replies on the append's connection | 8,500 + 2,200 | 7,100 + 1,100 | 1,400 | 80 | 52 |

**Every pacer follows the round trip, so a saving comes back as more packets elsewhere.** The last build therefore changed its pacers every 15 s. Medians of 4 to 6 windows:

| Variant | Packets/s | Write p50; p99 | Lookup p50; p99 | Delivery p99 |
|---|---|---|---|---|
| Unchanged | 19,300 | 29; 80 | 13; 52 | 127 |
| Writes wait their whole latency, results four round trips | 18,400 | 33; 91 | 11; 56 | 173 |
| One confirmation round in flight; spares after three round trips | 17,800 | 28; 85 | 14; 59 | 131 |
| Entries four round trips apart | 19,500 | 31; 102 | 12; 52 | 174 |
| The second and third together (kept), with larger grants of stream credit (no gain) | 16,700 | 29; 78 | 11; 50 | 123 |
| All | 15,900 | 30; 84 | 10; 52 | 140 |

The differences in p99 are within the noise. What was kept applies only to shared connections, or from a round trip of 2 ms on: on a fast network, replies on the append's
connection nearly doubled the frames of `ReplicaHostTest`.

The next guess was that bursts of bytes cause the tail. It was wrong, or the noise hid it. Medians of 8 windows, in an experimental build that was not committed:

| Variant | Write p99 | Lookup p99 | Round trip p99 |
|---|---|---|---|
| As kept | 84 | 54 | 35 |
| A publication's sends spread at 120 MB/s | 91 | 59 | 28 |
| Uploads paced at 15 MB/s | 98 | 72 | 32 |
| Both | 91 | 61 | 27 |
| Both, and zstd | 92 | 62 | 32 |
| Both, and twice the publications | 97 | 68 | 35 |

So choosing the compression by the link was not built. Unpinned shards waited 36% of the time for a core instead of 26%, and were no faster. Alternating BBR and CUBIC showed no visible difference. That the uploads were really paced was not verified.

**The tail follows the host's steal time.** By server and minute, the round trip's p99 was 9 to 16 ms where the host stole about 1% of the cores, and 35 to 61 ms above 10%.
The runs with one shard had little steal time, so their advantage is not proven.

**The three-hop lookup was not built.** The lease bounds its gain at about 10 ms, since it saves two hops where that design saves one. It would also add a packet between
peers for most lookups, where ReadIndex has one round for several.
