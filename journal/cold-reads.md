# Cold reads by column

## Problem

Four cold readers cost the load generator about 2 µs per change each, five times as much as a live reader of all
columns. A page's columns were assembled into rows, into fresh arrays, and the consumer took those rows apart again.

## Options

| Option | Assessment |
|---|---|
| Give the consumer Parquet's column vectors | Not built. It saves one copy of the strings, about a tenth of the time, but every consumer would need two code paths, and a row cursor needs length prefixes. |
| Let the consumer's thread decode, as it does for live blocks | Not built. One thread cannot reach 3 million changes/s. |
| Workers turn a page into the decoded form of a live block, in recycled buffers | Built. One cursor serves hot and cold changes, by row or by column. |

## Measurements

CPU ns per change to decode files in memory, without the consumer. Each is the median of 9 alternating rounds in one process.

| Version | First process | Second process | Allocation per change |
|---|---|---|---|
| Rows | 524 | 797 | 317 B |
| Blocks | 371 | 510 | 35 B |
| Blocks; deltas unpacked and summed in one loop | 357 | 501 | 35 B |

The last step is within the noise. The larger gain is the consumer's, which now uses its loops by column. In the load generator a
cold reader takes 0.45 to 0.52 µs per change on its decoding threads, and 0.18 to 0.23 µs for digests. One stream on 4 cores reads 7.6
to 8.9 million changes/s, so the goal of 10 million was missed.

What remains, in a profile of the decoding threads: Zstandard 45%, copying strings into the block 11%, deltas 6%, reading the file 5%
and Thrift page headers 4%. The remaining allocation is mostly Thrift's.

**Cost:** a stream that reads history holds about 100 MB in blocks and fetch buffers, and the pool keeps its peak.
 When 72 live streams of the load generator fell back to history at once, they filled its 5 GiB heap.

# Cold reads from S3

## Problem

On 60 nodes with 4,000 buckets, a cold reader reached 0.4M changes/s with its CPU and network idle, and an as-of query of 10 buckets took up to 192 s.
Each decoding thread made one request and waited for it. A tiered file has about 1 MB per bucket, so a scan made three or more requests per bucket and round.

`HistoryBenchmark` reproduces this with an HTTP server that delays each request by 20 ms and sends 25 MB/s on it. Both versions ran at the same time, on a
shared machine, four rounds each.

| Version | Stream of 4 threads, million changes/s | As-of scan of 10 buckets in 120 files |
|---|---|---|
| One request at a time | 0.6, 0.6, 0.7, 0.7 | 12.8, 11.2, 11.3, 11.2 s |
| Fetching ahead | 2.9, 5.1, 4.5, 3.9 | 0.92, 0.60, 0.65, 0.77 s |

The bytes were the same, and so were the scan's 360 requests: this gain is concurrency alone.

## Choice

- A reader fetches footers and row groups ahead across files: at most 32 requests and 16 MiB. Adjacent chunks share a request, and ranges above 2 MiB are split.
  Requests block on a pool of threads, which also suits the servers' S3 client. Local files and the simulator have no pool, and read on demand.
- The timeout counts time without data. With a limit on a request's total time, 64 requests on a slow link would all have failed.

Three more defects were found by reading the code. They appear only at the fleet's size, and their gains were not measured:

- A plan takes no further bucket at half its limit of slices, but streams sized their request by the whole limit. Each plan so covered half of the buckets,
  and every file was visited twice.
- The footer cache held about 135 files of 60 buckets, so the second pass of a longer scan read every footer again. A scan now keeps only its buckets' part.
- Such a footer is about as long as the fixed first request of 128 KiB. The length is now predicted from the previous files.

**Not done.** Compaction's page copier still reads one row group at a time. Fetching ahead is not paced: a reader that is behind its schedule fills its link.

# Cold reads from an erasure-coded store

## Problem

With those changes, the fleet's cold readers still reached only 0.55M changes/s, and commits timed out. The guess was that the blob store as a whole was too small. Its machines'
counters from that run say otherwise: in most minutes **four of the twelve** sent and received 100 to 160 MB/s, and the others sent 60 and received 25 to 50. Two causes:

1. A presigned URL names the planning node's endpoint, and a client keeps asking one node. So one MinIO machine collected every byte of a reader from the other eleven, and relayed it. A controller
   with the same endpoint queued behind that.
2. Such a machine received about twice what it relayed. MinIO reads whole blocks of 1 MiB, and a request for one row group of 1.1 MB touches two.

## Roofline

The fleet's blob store was rebuilt: 12 machines of 3 cores, with 10 data and 2 parity shards. Eight machines sent 128 concurrent range requests, spread over all twelve, to objects in the page cache. Two runs of 6 s:

| Request | MB/s delivered | Per core of the store | Bytes that the store sends per byte delivered |
|---|---|---|---|
| 128 KiB | 88, 111 | 2.8 | 9 |
| 1.1 MB, unaligned | 636, 688 | 18 | 2.8 |
| 1 MiB, aligned | 699, 703 | 19 | 2.8 |
| 4 MiB, aligned | 1,454, 1,400 | 40 | 2.2 |

A reader needs 95 B per change, so four readers need 570 MB/s. With requests of one row group that is the whole store, even if it is evenly loaded and takes no uploads.

**Wrong guess:** that alignment alone removes the excess. An aligned request of exactly one block cost as much as an unaligned one, so MinIO seems to read one block beyond an aligned end. Length is what helps. The variants below split
batches at block boundaries; for that reason, the kept code splits them evenly.

## Attacks

Four servers wrote 240 buckets in files of the fleet's size. Four readers on machines of 4 cores then located every value, while the store took the fleet's 140 MB/s
of uploads. Each variant ran for 16 s, three times in turn. The scan is a filtered as-of query of 10 buckets with 280 requests. A commit is eight uploads of 50 kB
in sequence, through a reader's endpoint.

| Variant | Million changes/s, mean of the readers | Slowest reader | Requests per million changes | Scan, s | Commit p50, s |
|---|---|---|---|---|---|
| Before | 0.98, 1.06, 1.03 | 0.92 | 58 | 7.9, 7.4, 6.4 | 3.4, 4.0, 4.1 |
| Alone: one thread reads each file once, 64 MiB ahead | 0.97, 0.90, 1.04 | 0.86 | 58 | 5.2, 4.5, 4.8 | 2.2, 2.3, 2.7 |
| Alone: batches of 8 MiB, in requests of 4 | 1.29, 1.38, 1.48 | 0.93 | 24 | 5.5, 5.8, 5.1 | 2.1, 1.8, 2.5 |
| Alone: files rotate through all endpoints | 1.44, 1.42, 1.35 | 1.27 | 65 | 4.7, 4.8, 4.5 | 2.7, 2.7, 2.5 |
| Rotation; batches of 4 MiB, in requests of 2 | 1.72, 1.72, 1.63 | 1.53 | 46 | 3.0, 3.5, 3.5 | 1.9, 1.9, 2.0 |
| Rotation; batches of at least 8 MiB, in requests of 4 | 2.12, 2.03, 2.15 | 1.83 | 23 | 3.1, 3.5, 3.0 | 1.5, 1.7, 1.5 |
| The same, 32 MiB ahead instead of 16 | 2.19, 2.36, 2.14 | 1.53 | 23 | 3.3, 4.5, 4.3 | 2.8, 1.8, 1.8 |
| Kept: rotation; batches of at most 8 MiB (three runs afterwards, in new JVMs) | 1.88, 1.84, 2.05 | 1.56 | 29 | 2.6, 2.1, 2.8 | 1.2, 1.4, 1.2 |

The kept version ends a batch before 8 MiB, because a compacted row group alone can have that length. Fetching further ahead gained little, and slowed scans and commits.

**Cost:** longer requests mean fewer connections. On the simulated store that sends 25 MB/s per request, a stream now reads 1.7, 2.4, 2.6 and 2.6 million changes/s. The previous code read
2.1, 3.4, 3.4 and 3.7 a few minutes earlier. Fetching 32 MiB ahead would restore the number of requests in flight, for more memory; it was not tried on that store.

"Before" is nearly twice as fast as the fleet was. Its store had more files than page cache, and its readers shared their machines with the load. So these figures do not prove the fleet's rate.

## Commits

The fleet's commits failed after three attempts of 20 s each on one endpoint. The small cluster never had such a timeout: the slowest commit took 5.3 s. There, a second attempt after 2 s changed
nothing (p50 of 1.98 s against 1.96 over all variants), and rotating through the endpoints little (1.84 s). What shortened commits was the lighter load of the readers.

Hedging is for the stalls. A proxy in front of one MinIO server never answered a tenth of the requests, while three nodes took 2,000 writes/s for 240 s. The worst history lag was 128, 150 and 129 s
before, and 50, 56 and 46 s with hedging; the six runs were simultaneous, each on its own machine. Uploads above 4 MiB are not hedged, so a stalled one still costs its node 20 s.
