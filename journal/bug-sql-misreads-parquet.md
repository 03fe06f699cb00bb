# `sql` misread some local Parquet files

Status: open.

- **Found by** an independent tester (a model) of the file formats, as a lead from [the same bug in `import`](bug-import-parquet-wide-decimal.md).
- **Symptom:** A decimal of over 38 digits was a wrong double. Damaged pages and old dates in Spark's legacy calendar were read without an error too.
- **Cause:** DuckDB has no type for such a decimal, and ignores page checksums and Spark's calendar.
- **Fix:** Before each statement, `ParquetInputCheck` takes the files and columns from its plan, and refuses those that DuckDB would misread. Without a plan, it checks every column of each file that a literal names.
- **Still open:** DuckDB cannot serialize a plan that reads CSV, so a computed Parquet path in such a statement is not checked. The calendar is checked only for top-level columns.
- **Rejected:** A corrected copy, as in `import`. SQL has no type that holds these decimals.
- **Test:** In `SqlAndImportIT`, `refusesParquetDecimalsOfMoreThan38Digits`, `refusesOldDatesInTheLegacyCalendar` and `refusesADamagedParquetPage` fail without the fix. `returnsNoWrongDecimalFromAComputedPathBesideCsv` is the expected failure.
- **Cost:** Pages with checksums are read twice, even those that the query skips.
