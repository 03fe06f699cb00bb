# One connection per node

## Problem

Frames cost about 3 µs per write at 600,000 writes/s, and a client sends a frame to each shard. [The first choice](shard-per-core.md) of a connection
per shard was never compared with its alternative.

## The experiment

In commit `1f74c08`, a client has one connection per node, on the loop of one shard. That shard passes the frames of the others through their
lock-free task queues, and takes their responses back. Waiting writes for all shards share any packet. One variant holds a response for up to 700 µs,
until the other shard has answered the lookups that arrived with it. Its parent `d22683e` has a connection per shard, and can halve the confirmation
rounds, which bounds what one round per node pair could save.

Three alternating runs each on an otherwise idle machine of 32 cores, over loopback. The reference workload without readers and checks, at 400,000 writes/s on
1 million keys, three nodes of 4 cores and two shards, 8 s after a warm-up of 18 s. The variants ran second in each pair, and the first run of all was an outlier.

| Design | Server CPU per write, µs | Packets per write | Lookup p50, ms | Lookup p99, ms |
|---|---|---|---|---|
| Per shard | 21.4, 17.4, 16.3 | 0.34 | 1.03, 0.94, 0.83 | 2.9, 2.7, 2.2 |
| Per shard, half the confirmation rounds | 16.9, 16.7, 16.8 | 0.31 | 1.25, 1.23, 1.26 | 2.7, 2.9, 2.9 |
| Per node | 17.2, 16.6, 18.4 | 0.27 | 1.08, 1.03, 1.32 | 2.8, 2.6, 3.2 |
| Per node, responses held | 17.9, 17.3, 18.2 | 0.25 | 1.39, 1.22, 1.50 | 3.2, 3.0, 3.5 |

| Design | Lookups alone, millions/s | Idle lookup p50, ms | Idle write p50, ms |
|---|---|---|---|
| Per shard | 6.7, 6.8, 5.9 | 0.66, 0.67, 0.67 | 1.86, 1.84, 1.78 |
| Per node, responses held | 6.2, 7.1, 5.4 | 0.78, 0.75, 1.05 | 1.92, 1.94, 2.51 |

## Choice

The connection per shard stays on small clusters. A fifth to a quarter fewer packets saved no CPU time that these runs can resolve, which is about 1 µs, and lookups
became slower, also on an idle cluster. In a profile of the experiment, sends were 22% of a shard and receives 4%, and nearly half of a send woke the
receiving thread. The likely reason is that a hand-off to a sleeping shard pays for the same wake-up.

One confirmation round per node pair was not built. Half the rounds, with no hand-off at all, gained nothing measurable.

## From five nodes on

On separate machines, requests were over half of a node's packets, so `b459bc7a` shares the connection if a table is on five or more nodes.
[The measurements](packet-rate.md#third-attempt-fewer-connections-and-acknowledgments) are from a slow network; on a fast one, the hand-off presumably costs the 0.1 ms above.

- The rule counts nodes, not the round trip, because a link cannot change its connection without resending, and a cold JVM's first round trip says little.
- A frame names the shard of the following ones, so no request is copied. Results wait in the connection, where either shard's lookup takes them along.
- Both task queues are bounded, and push back through the socket.
- The first shard's loop carries the others' frames. So a link that is silent for a second leaves for a connection of its own, and rejoins after five seconds of use.
  The simulator covers a silent node, but not a single hung loop.

Not built: putting all of a node's leaders on one shard, which needs no hand-off, but limits leaders to one core.
