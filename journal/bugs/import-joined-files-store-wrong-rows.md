# Concatenated files are imported with wrong or missing rows

Status: fixed.

- **Found by** an independent tester (a model) of the clients. Build 4e0750cc has it too.
- **Symptom:** With exit code 0, an earlier file's total and a later file's title became rows, a later file's padding stayed in its keys, and its `""` for null became an empty string. Of two Parquet files, only the first was imported.
- **Cause:** The import skipped later headers, but took its other decisions from the first header and the last row. The second Parquet footer selected pages of the first file.
- **Fix:** A total before a header is treated like one at the end. The import stops at rows before a later header that have one value, or no more than a title of the first file; at a header that adds padding; and at `""` below a header that is quoted differently. A Parquet file with the end of a file after its last page is refused, also in `sql`.
- **Rejected:** Skipping later titles. `February,` is also a valid row with a null.
- **Limit:** A first header with padding trims the values of all files. A title with several values is a row unless the first file has such a title.
- **Test:** In `ForeignFileTest`, `skipsTheTotalOfEachJoinedFile`, `stopsAtJoinedFileOfAnotherForm`, `infersNoQuotedEmptyFromAnotherWriter` and `refusesJoinedParquetFiles`. The original case passes on real processes.
- **Cost:** Files whose last row has only a key must be imported separately. Each record's fields are copied once more.
