# `sql` misread some local Parquet files

Status: fixed.

- **Found by** an independent tester (a model) of the file formats, as a lead from [the same bug in `import`](import-parquet-wide-decimal.md).
- **Symptom:** A decimal of over 38 digits was a wrong double. Damaged pages and old dates in Spark's legacy calendar were read without an error too.
- **Cause:** DuckDB has no type for such a decimal, and ignores page checksums and Spark's calendar.
- **Fix:** Before each statement, `ParquetInputCheck` takes the files and columns from its plan, and refuses those that DuckDB would misread, nested ones too. DuckDB cannot serialize a plan that reads CSV. Its log of file reads then gives the files and column chunks, after the statement and before any output.
- **Rejected:** A corrected copy, as in `import`: SQL has no type that holds these decimals. The log alone: statistics answered `max` without a read. So that optimizer is off meanwhile, and with a filter, the columns that the statement names count as read, or all if it read none.
- **Test:** In `SqlAndImportIT`, `refusesParquetDecimalsOfMoreThan38Digits`, `refusesOldDatesInTheLegacyCalendar`, `refusesADamagedParquetPage` and `returnsNoWrongDecimalFromAComputedPathBesideCsv` fail without the fix. `refusesNestedOldDatesInTheLegacyCalendar` covers nested dates.
- **Cost:** Pages with checksums are read twice, even those that the query skips. A statement without a plan that reads a computed path fails only after it has written its file or attached database.
