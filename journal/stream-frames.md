# Stream frames: rows or columns, and the codec

## Problem

Every change goes to 36 live readers in five projections. The server pays for encoding once per distinct frame and for every byte
that it sends, and each reader pays for decoding. All three count.

## Options

- **Rows:** the log's own encoding, with one projected and separately compressed copy per projection. Readers of all columns get
  the log's bytes unchanged. This design exists only in `FrameEncodingBenchmark`.
- **Columns:** one transposition per block, integers bit-packed, other sections compressed one by one. A projection is a
  concatenation of finished sections, so a further projection costs the server no encoding.

```sh
bin/maven -Dquick -pl lodestar-core test -Dtest=FrameEncodingBenchmark -Dmaven.test.redirectTestOutputToFile=false
```

Thread CPU time per change of the `inventory` table, in blocks of 3,600 changes, without sockets. Readers locate both images of every
value. Three alternating rounds, in ascending order, on a shared machine with a load average near 40.

| Design | Server | 36 readers | Bytes to 36 readers |
|---|---|---|---|
| Rows, uncompressed | 0.67, 1.06, 1.14 µs | 5.8, 7.3, 8.0 µs | 5,152 |
| Rows, LZ4 | 1.94, 2.22, 2.68 µs | 6.8, 7.2, 8.6 µs | 3,773 |
| Columns, LZ4, read by row | 1.19, 1.36, 1.63 µs | 4.2, 5.3, 7.1 µs | 2,714 |
| Columns, LZ4, read by column | 1.15, 1.63, 1.68 µs | 2.0, 3.1, 3.3 µs | 2,714 |
| Columns, zstd level 1, read by column | 1.73, 1.98, 2.05 µs | 4.7, 5.6, 6.1 µs | 2,079 |

## Choice

Columns with LZ4. Uncompressed rows are about 0.5 µs cheaper to encode, but send 2,400 more bytes per change, which at 0.2 to 0.45 s
of CPU per GB on loopback costs at least as much again, and far more on a real network. zstd saves another 23% of the bytes for
twice the readers' CPU, so it is the setting `stream.compression=zstd`, for readers that the network limits.

## Tried without gain

Single runs of the same benchmark, by column, in which LZ4 took 1.09 µs on the server and 2.6 µs in the readers:

| Variant | Server | 36 readers | Bytes |
|---|---|---|---|
| Bit packing alone | 0.98 µs | 2.6 µs | 4,338 |
| LZ4 with acceleration 4 | 0.99 µs | 2.7 µs | 3,103 |
| LZ4 with acceleration 16 | 1.08 µs | 2.4 µs | 4,092 |

The guess was that the transposition's per-cell calls dominate the server's share, and that transposing one column at a time would
halve it. A node's profile showed the first read of each change instead, a cache miss on bytes that a shard's core had written. The
encoder was not rewritten.

## Second round: one column at a time

The encoder now stages 64 changes and splits them one column at a time, as [the Parquet writer](parquet-writer.md#second-round) does. In 31 alternating rounds in one process on a busy machine, with batches of 8 to 23 changes,
it took 753 ns per change instead of 897, and the median ratio was 0.85. The frames are the same bytes. LZ4 is now 70% of the encoder.

A reader used to grant credit for every 128 KiB, and now does so for every quarter of its window, which is 1 MiB on a small cluster.

**The floor is the kernel's.** One thread that sent the job's frames to 36 loopback sockets took this CPU time, in three rounds:

| | ns per byte |
|---|---|
| One `send` per frame | 0.31, 0.31, 0.34 |
| Pieces of 64 KiB, each after a `getsockopt`, as the [send window](send-window.md) does | 0.39, 0.31, 0.38 |
| `sendfile` from one `memfd` per distinct frame | 0.58, 0.64, 0.59 |

At about 2,500 B per change, that is 0.8 µs. I had expected `sendfile` to save the 36 copies; it took twice as long.

Nothing beat LZ4 either. These are medians of 25 alternating rounds on sections of about 128 KB, as ns per byte and the compressed size. The real text is the descriptions of Debian's packages.

| | The benchmark's words | Real text |
|---|---|---|
| LZ4 (kept) | 2.12; 56% | 2.03; 62% |
| LZ4 in pieces of 64 KB, for which its hash table is twice as large | 2.24; 52% | 2.57; 59% |
| A matcher in Java with 16,384 slots and matches of at most 8 bytes | 2.69; 50% | 3.29; 62% |
| The same without branches, on two halves at once; the search alone | 2.10 | 2.61 |
| zstd 1, minimum match 6 | 3.29; 34% | 3.23; 41% |

A byte of text goes to 15 readers, so zstd's smaller frames save the kernel about what its search costs, and sending no compressed text at all costs about what LZ4 does.

## Live frames on loopback

The send window cut each reader's publication into pieces of 64 KiB, each with a `getsockopt`, a `send` and a wake-up. Live frames to a reader on the node's own machine now bypass it, since no link queues them.
**That helps gateways and one-machine benchmarks; a remote reader still pays for the pieces.**

One node served 36 readers that discarded their blocks, at 120,000 to 170,000 writes/s on an overloaded machine. The stream loop's samples, in units of LZ4's in the same run, were 2.8 and 3.6 with the window, and 2.4 without. The first of those runs
had the smaller grants of credit, and a tenth of the second was catching up. So the gain is between 0.1 and 0.5 µs per change. Receiving credit fell from 6% of the loop to 2 or 3%.
