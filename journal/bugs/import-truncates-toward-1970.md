# `--truncate-timestamps` rounds Parquet times before 1970 up

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to import and SQL. Build 4e0750cc has it too.
- **Symptom:** The UTC nanosecond value 1969-12-31T23:59:59.999999999 was stored as 1970-01-01T00:00:00, unlike in CSV.
- **Cause:** With the option, DuckDB converted the count, and its division rounds toward zero.
- **Fix:** The import always [reads the raw count](import-truncates-parquet-nanoseconds.md).
- **Test:** `ForeignFileTest.truncatesParquetNanosecondsBefore1970Downward` fails without the fix.
- **Cost:** Such a file is copied to the temporary directory with the option too.
