# Size limits of history

A decoder's limit that no writer enforces [made a table unreadable](bugs/wide-table-footer-unreadable.md). This list of the limits in the Parquet and history decoders is from reading the code.
`SizeLimitsTest`, `WideTableTest` and `WideTableHistoryTest` exercise those of the files at 1,000 columns, names of 128 characters and rows of 1 MB.

The maxima were also run together, once, on one node: 1,000 columns with names of 128 characters, 4,000 buckets, and 8,000 rows, 400 of them of 1,040,000 bytes. The node and the clients each had a heap of 512 MiB.
The longest footer after tiering and compaction had 6.5 MB. While bases were being written, `scan` and `changes` each returned 8,000 rows.

## Parquet files

| What | The decoder's limit | What is admitted | Enforced by |
|---|---|---|---|
| Footer | 2 GiB, Parquet's length field | 32,768 chunks and one row group: below 8 MiB | `RowGroupWriter.isFull`, in `FileJob`, `RollingChangelogWriter` and `BaseFiles` |
| Schema in the footer | That of `Schema`: 1,000 columns, names of 128 characters | The same | The constructors of `Schema` and `Column`, when a table is created or gains a column |
| Ranges in the footer | None | One per bucket: 65,536 | `TableInfo`, `ChangelogFile` |
| Rows of a row group | 2³¹ | 2²⁰ and one page | `RowGroupWriter.writeGroupIfFull` and `appendPages` |
| Bytes of a row group or a chunk | 2 GiB, one array | 8 MiB, one page and the dictionaries | The same |
| Rows of a page | 4,096, the null bitmap | 4,096 | `RowGroupBuilder.endRows` |
| Bytes of a page, all columns | 2 GiB | 1 MiB, 64 KiB of staged rows and one change | `RowGroupBuilder.endRows`, `RowSplitter.endRow` |
| A change | None | A row of 1 MiB and its old values | `OperationWriter.checkRowLength`, in the client and in the leader's `ImageWriter` |
| A dictionary | None | 1,024 entries and 32 KiB; 4 MiB for a row group | `DictionaryEncoder`, `RowGroupBuilder` |
| Parts of an upload | S3's 10,000, of 10 MiB: 97 GiB | At most 8,193 row groups, for a base of one column | The limit on chunks |

Every new file is also read back with `FileVerifier` before it is offered or committed, so one that the reader refuses replaces nothing.

## Metadata

| What | The decoder's limit | What is admitted | Enforced by |
|---|---|---|---|
| Head, marker, page of bases, task result | 2 GiB, one array; Jackson's 20 million characters per string | 65,536 buckets; 32 bases per bucket; strings are names and options | `TableInfo`, `BaseEditor` |
| Segment index | 2 GiB; a count cannot exceed the remaining bytes | A commit has about 200,000 ranges, a merge 300,000, a compaction's input about 500,000 | `TableHistory.checkCapacity`, `SegmentMergePolicy`, `CompactionPolicy` |
| An offered file; a compaction task | A controller entry of 30 MiB; a frame of 32 MiB | One range per bucket | `ChangelogFile`, `CompactionLayout` |
| A read plan | A frame of 32 MiB | About 10,000 slices | `Planner` |

One bound is not enforced in bytes: an offer also has up to 16 unreliable time ranges per bucket. It could exceed the entry if one node led tens of thousands of buckets of a table, each with all 16.
