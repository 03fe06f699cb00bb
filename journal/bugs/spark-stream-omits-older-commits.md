# A Spark stream omitted the changes before the listed commits

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** A stream from an early time, or from an empty table, returned 64 of 100 changes. One without options starts at the same snapshot.
- **Cause:** Iceberg starts at the oldest listed snapshot if it finds none that is old enough, and reads only the files that each snapshot added.
- **Fix:** If older commits exist, the oldest listed snapshot is a placeholder whose manifest list cannot be opened. The stream fails before its first batch, and the location in the error says what to do.
- **Rejected:** A first snapshot that adds all files, which would also return the changes before `stream-from-timestamp`; listing all commits, whose files compaction deletes; and a snapshot of the operation `overwrite`, whose error advises an option that skips it.
- **Test:** `EngineResultsIT.streamsOmitNoCommit` fails without the fix. The original case passes on real processes.
- **Cost:** Metadata tables that open every snapshot, such as `all_files`, fail on the placeholder. A table with exactly 64 commits has one although it needs none.
