# The CPU time of streams, tiering and flushes

**Problem.** 600,000 writes/s on 12 cores allow 20 µs per write. The work outside the shards took 7.5 of 27.3, and was to take 4.

**It takes 5.7.** These are single runs on a quiet machine. They differ in more than the code, so the entries that are linked below have the comparisons that count. The last run retained 2 GiB of WAL instead of 1. Nothing that changed explains its lower figure for history, which depends on how many bases fall into a run; with 0.8 for that, the total is 6.2.

| CPU µs per write | Before: 320,000/s on disk, with bases | Before: 450,000/s on tmpfs | After: 430,000/s on disk |
|---|---|---|---|
| Streams | 2.9 | 2.88 | 2.11 |
| Index flushes | 1.9 | 1.68 | 1.33 |
| Tiering | 1.9 | 1.89 | 1.97 |
| History | 0.8 | | 0.28 |

| Change | Gain by itself, µs per write |
|---|---|
| [Stream blocks are transposed by column](stream-frames.md#second-round-one-column-at-a-time) | 0.14 |
| [Live frames on loopback bypass the send window](stream-frames.md#live-frames-on-loopback), and credit is granted less often | 0.1 to 0.5, mostly for local readers only |
| [Flushes are rarer](index-resident-buckets.md#how-often-to-flush) | 0.25, and 45 B on disk, with the default `wal.retained-size` |
| [A moved row is flushed every second time](index-resident-buckets.md#storing-a-moved-row-only-every-second-time) | 0.2 to 0.5, and 50 to 60 B |
| [Dictionary pages are copied](parquet-writer.md#joining-dictionary-pages) | 0.03, and as much per compaction (estimated) |

## What stands in the way

Each change's text is compressed for three purposes and copied to 36 sockets: zstd takes 1.0 µs, the index's symbols 0.6, LZ4 0.5 and the kernel 0.8. That is 2.9 µs before any row is parsed or any file is written.
No other matcher, parameter or system call was faster on real data too; the entries above and [the index's](index-compression.md#what-failed) have the attempts.

| Not built | Why |
|---|---|
| Tiering reads the stream's blocks | Its own transposition takes only 0.25 µs. It would have to decompress the blocks or keep them uncompressed, and cut them by bucket. |
| One compression for streams and Parquet | A block has 40 ms of all buckets, and a page a second of one. |
| Bases from the index instead of history | It would save an estimated 0.3 µs, but a base would no longer be independent of the index that the audit compares it with. |
| The leader encodes a value once, and the log and the row cache keep that form | The largest remaining gain, at an estimated 2 µs with the WAL's share. It changes the log's format, the cache and evaluation together. |

Readers of cold history fetch their files from the blob store themselves, so they cost a server little.
