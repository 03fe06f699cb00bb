# Writing and reading Parquet

## Problem

Every change is written to Parquet once and rewritten by compaction. The budget for the whole write path is 10 µs per
write. Earlier measurements on 133-byte rows gave Iceberg's generic writer 4 to 5 µs per row and parquet-column 2 to 2.3 µs,
and `ParquetFileReader` needs Hadoop at run time, which the client should not carry.

## Choice

An encoder and decoder for the five encodings that the files need, with parquet-format-structures for the Thrift metadata
and zstd-jni for pages. Cells move between encoded changes and primitive arrays with no object per value. The reader accepts
only what the writer produces, and verifies checksums first, so it needs no defensive decoding. DuckDB reads the files in
the tests. The libraries were not measured on the rows below, so there is no like-for-like comparison with them.

## Measurements

Changes of 280 B from `InventoryGenerator`, about 180 B of them text. CPU ns per change, as the medians of three processes
run side by side on a heavily loaded machine. Equal runs differed by 20%, so only the total and the sizes are certain.

| Version | Write | Read | File bytes per change |
|---|---|---|---|
| First | 1,503 to 1,647 | 724 to 792 | 98.7 |
| Reader writes to a presized array, with 64-byte copies and a predicted length prefix | 1,643 to 1,837 (unchanged code) | 644 to 722 | 98.7 |
| Zstandard with a minimum match of 6 and a 15-bit table | 1,365 to 1,597 | 547 to 677 | 96.6 |
| No compression for columns that shrink by less than a tenth | 1,397 to 1,617 | 608 to 632 | 96.6 |

The last step is within the noise here; an earlier series showed about 10% on writes. Two more changes gained nothing and
were dropped: 64-byte copies in the writer, and a one-byte fast path for length prefixes in the reader, which a profile had
blamed for a fifth of its time.

The goal of 1 µs was missed. I expected the cells' transposition to dominate, but Zstandard is half of the writer, and its
level hardly matters, because the time goes into matches. On the text alone:

| Codec | Ratio | Compress, ns/B | Decompress, ns/B |
|---|---|---|---|
| Zstandard 1 | 3.49 | 5.00 | 1.32 |
| Zstandard 1, minimum match 6, 15-bit table (chosen) | 3.53 | 4.46 | 1.15 |
| Zstandard -1 | 2.91 | 4.66 | 1.08 |
| Zstandard -3 | 2.46 | 4.24 | 1.01 |
| Zstandard -5, minimum match 7 | 1.81 | 3.17 | 0.85 |
| LZ4 | 2.13 | 2.85 | 0.39 |

By extrapolation, LZ4 saves 0.3 µs per change and makes files a third larger. In a profile of the reference workload at
150,000 writes/s the writer was 4.4% of a server's CPU and Zstandard 2.3%, so LZ4 would gain under 1%. It was not built into
the writer. It is worth trying for freshly tiered files, which compaction soon replaces, once the rest of the write path is
near its budget.

## Second round

Rows are now staged 64 at a time and split one column at a time, with the rows that have a cell as a bitmap, and short dictionary
values are compared as one word. CPU ns per change, as the median (range) of 9 alternating rounds in one process:

| Writer | First process | Second process |
|---|---|---|
| One row at a time | 1,354 (1,190–1,666) | 1,941 (1,474–2,044) |
| 64 rows at a time | 1,384 (1,022–1,590) | 1,700 (1,533–1,779) |

Two separate processes side by side gave 1,454 and 1,128 at best. So the gain is between nothing and a fifth; I had expected a third.
Zstandard is now over 60% of the writer. Thirty settings were tried on the 187 B of text per change, in 15 alternating rounds:

| Codec | Compress, ns | Decompress, ns | Bytes |
|---|---|---|---|
| Zstandard 1, minimum match 6, 15-bit table (kept) | 856 | 227 | 57.8 |
| The same with minimum match 7 | 805 | 213 | 58.7 |
| Zstandard -1, minimum match 7, 12-bit table (the fastest) | 684 | 157 | 108.9 |
| Zstandard 3 | 1,228 | 248 | 56.4 |
| LZ4 | 528 | 71 | 93.7 |

Since compaction copies pages, the first codec is the last. LZ4 would save 0.33 µs per change, which is half a core at 1.5 million
writes/s, and turn 2 PB into 2.8 PB. It was measured only as a codec, and not built into the writer. A minimum match of 7 suits the
generator's eight-byte words, and was not adopted for that reason.

## Row groups

A tiered file spans many buckets, and a rebuild or a compaction reads one. Parquet's page index would need a request per
column. Ending a row group at a bucket boundary, once it holds 1 MiB, gives one request per bucket and needs no index. Buckets
with less data than that still share row groups; see [compaction](compaction.md).

## A profile in a server

One node at 100,000 writes/s of the reference workload, on a shared machine: tiering was 8.8% of the server's CPU time, and Zstandard 3.8%. Joining pages into files was 2.3%, and
no other method more than 0.4%. Only another codec would gain much, at the cost in size shown above, so nothing was changed or tried.

## Joining dictionary pages

A page with a dictionary was decoded and encoded again whenever it joined a chunk: once in tiering, and once per compaction. Small dictionaries are now sorted, so those of a column with a few values are equal, and its pages are copied.
Joining pages into a file took 119 ns per change instead of 145 (31 alternating rounds in one process on a busy machine; median ratio 0.82). Encoding a page took 1.008 times as long, which is within the noise.

A minimum match of 7 with a 16-bit table compressed real text 11% faster, and the benchmark's words 5%. On whole pages the ratio was 0.98 in one series and 1.05 in another, for 0.7% more bytes, so it was not adopted.
Level -20 for all pages of integers gave a ratio of 0.96 and 0.6% more bytes. Integers that repeat would need a fallback to level 1, which 0.05 µs did not justify.
