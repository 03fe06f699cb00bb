# Import picks one of two Parquet columns that differ in letter case

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** With `--ignore-unknown-columns`, a file with the columns `V` and `v` stored the values of `V` in the column `v`.
- **Cause:** DuckDB renames the second to `v_1`, which the import then ignored.
- **Fix:** The import matches the names in the footer, and refuses the file as it does such a CSV header.
- **Test:** `ForeignFileTest.refusesParquetColumnsThatDifferInLetterCase`.
- **Cost:** None.
