# Connections belong to shards, not to nodes

## Problem

A node has several event loops. A frame from a client or a peer carries the requests of many buckets, and
those buckets belong to different loops.

## Options

1. One connection per node. The receiving thread splits each frame and hands the parts to the loops, and
   the responses cross back. This gives the fewest packets, but each request pays two thread wake-ups, and
   liveness per node cannot see one stalled loop.
2. One connection per shard. The handshake names the shard, and the socket moves to its loop. Nothing is
   shared, and a stalled shard looks like a stalled node. Packets and connections grow with the shard count.

Only option 2 was built at first; [a later comparison](connection-per-node.md) confirmed it on loopback. The lookup limit of 3 ms
at p99 left little room for wake-ups on cores that also run merges and compression, and one thread per
connection keeps the simulator simple. To bound its cost, the default shard count is a quarter of the cores (half at first; see [the packet rate](packet-rate.md)) and at
most 8, and a bucket has the same shard index on all nodes of one size, so shard i talks only to shard i.

## Consequence

The shard count is fixed when a data directory is created, because each shard has its own WAL and index.
Changing it means replacing the node's replicas.
