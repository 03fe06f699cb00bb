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
So this is a real trade-off, and `wal.compression=false` is for a node whose disk has bandwidth to spare. Encoding only on the leader would return about 1.5 µs (estimated).

A symbol has at most 8 bytes that occurred at least three times in a sample, and is copied into up to 16 later segments. Erasing a value from the disk will have to retrain too.
