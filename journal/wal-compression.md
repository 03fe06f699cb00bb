# Compressing the WAL

**Problem.** After the [index's files were compressed](index-compression.md), the main job still wrote 1,250 B per write, three quarters of it to the three WALs. At 330,000 writes/s the [device stalled](device-stalls.md), while a quarter of the cores idled.

| Option | Verdict |
|---|---|
| LZ4 on each flush, on the WAL's thread | Not built. It saves only a third, and positions would no longer be known at the append. A read of one entry would decode a whole flush. |
| zstd on each entry, by the leader | Not built. An entry has about 4 kB, so it costs an estimated 2 µs on the shards. |
| The index's symbol table, by the leader, with the table in the log | Not built. It encodes once instead of three times, and halves the replication's bytes. But every replica must keep each table for as long as any entry uses it, through log cuts and snapshots. |
| The same table, by each WAL, stored in each segment | Chosen. It changes no protocol, and each entry is still read alone. |

One run each on the same VM, of 70 s at 330,000 writes/s on 20 million keys, with under 0.1% stolen:

| | Plain | Compressed |
|---|---|---|
| Device bytes per write; MB/s | 1,234; 407 | 825; 271 |
| Fsync wait of the slowest 1% of writes, ms | 429 | 3 |
| Write p99, ms | 303 | 28 |
| Shards' CPU time per write, µs | 8.6 | **10.9** |

I had expected 1.2 µs, from the encoder's speed on index rows; it costs twice that. The shards then became the limit, until [they had cores of their own again](thread-scheduling.md#four-cores-with-a-network-thread).
So this is a real trade-off, and `wal.compression=false` is for a node whose disk has bandwidth to spare.

## Compressing once

At 450,000 writes/s, the encoder was 24% of the shards' time, two thirds of it on followers.

| Option | Result |
|---|---|
| An encoder without branches, on four parts of an entry at once | 2.1 ns per byte, like the plain one. The cores are hardware threads whose siblings are busy, so instructions cost as much as mispredictions. |
| Send both forms of an entry | Not built. It would save about 0.25 µs more, for half as many replication bytes again. |
| Store each leader's table in the follower's segment | Not built. A segment would hold a table per peer, and the format would change. |
| Send the compressed form, and let all shards converge on one table | Chosen. Decoding takes 1.1 ns per byte, and replication carries half the bytes. |

A table has a generation, and a shard adopts the highest that it receives for its next segment. Until then it compresses the decoded entry itself, so a mismatch costs only time.
[The gain](where-the-time-goes.md#each-change-of-the-shard-by-itself) was measured later.

Without any compression the disk still stalls: at 450,000 writes/s with only 512 MiB of WAL retained, the slowest fsyncs of 5 s took up to 358 ms. I had hoped that so few blocks would stay in the host's cache.

A symbol has at most 8 bytes that occurred at least three times in a sample. It is copied into up to 64 later segments, also those of peers. [Erasure](erasure.md) therefore keeps some tables out of the shared symbols.
