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
