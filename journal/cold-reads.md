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
