# Compaction made a wide table's history unreadable

Status: fixed.

**Found by** two independent testers (models), of history and of the limits. A table of 1,000 columns with long names and 320 buckets took 51,200 upserts. After compaction
and collection, scans and streams failed with "its footer length is 109749342", and that file was the only copy.

**Cause.** The reader refused a footer above 100 MiB, and the writer had no limit. Each bucket with 1 MiB of changes ended a row group, which repeats the metadata and the name of
each of 2,005 fields. A file ended only at `history.file-size`, or at twice `tiering.size`; a tiered file of the same run had a footer of 86 MB.

**Fix.**

- A file is full at 32,768 column chunks. Tiering, compaction, bases and the rewrites of a restore then continue in another file.
- A wide table's row group ends with a bucket only after 8 KiB per field. Otherwise a full file would hold 16 buckets.
- The reader has no limit. It verifies and parses a footer in windows of 8 MiB, with the Thrift objects of one row group at a time, and packs each chunk into about 24 bytes.
- Parsing takes at most a 16th of the heap in all, and a reader opens fewer files ahead if their footers are long.
- `CompactionPolicy` expects the full files. It would otherwise take their segment for fragmented, and rewrite it forever.

**Rejected.** Predicting the footer in `CompactionLayout`: it knows neither the row groups of its inputs nor how added columns enlarge them. Only raising the reader's limit:
the Thrift objects of that one footer take about 290 MB.

**Tests.** `WideTableTest` reads a footer of over 100 MiB with a heap of 96 MiB. `WideTableHistoryTest` covers compaction and bases, and `WideTableScenarioTest` tiering. All fail without the fix.
No test makes a restore's rewritten file become several.

**Reruns.** Both reproductions pass. The directories that build 4e0750cc left behind were also started with this build, with 512 MiB for the node and for each client.
`scan` and `changes` returned all 51,200 rows with all columns from the file with the 110 MB footer.

**Cost.** The format is unchanged. A reader of one bucket of a wide table fetches up to 8 MiB that belong to others. A table with many small buckets gets compacted files below `history.file-size`:
with 20 columns, a file has at most about 730 row groups. An old footer above 8 MiB is fetched twice. Old files are not rewritten for that alone, and outside engines were not tried on them. Speed was not measured.
