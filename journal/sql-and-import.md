# DuckDB in the command line

## Problem

`lodestar sql` must give DuckDB rows that come partly from Parquet files and partly from the hot log, with no extension.

## Options

| Option | Result |
|---|---|
| `read_parquet` on planned files, plus a table of hot changes | Not built. URLs need the httpfs extension, and the as-of logic would exist twice. |
| Arrow streams | Not built. A stream can be scanned once, which breaks self-joins, and has no projection. |
| Table functions written in Java | Chosen. They get projections and DuckDB's threads, but no filters. UUIDs and bytes pass as text. |

## What went wrong

- **A streamed result hides errors.** With `jdbc_stream_results`, a query that fails at row 500,000 returned 374,784 rows and
  no exception (driver 1.5.6; 2.0.0.1 failed with "Invalid result set"). A test written on suspicion found it. A `SELECT` now goes into
  a table, which can spill, and is printed in pages.
- **The driver returns a nested `TIMESTAMP` only as `java.sql.Timestamp`.** 44 BC was printed as AD 44, and 1582-10-10 as 1582-10-20. The era
  could be recovered, but not the day. A cast to `TIMESTAMPTZ` would lose nanoseconds and miss queries with several statements, so
  `DriverValue` reads the driver's vectors by reflection. `SqlAndImportIT` fails if a driver upgrade renames those members.
- **`COPY` to Parquet merges -0.0 with 0.0** in its dictionaries. Only an option of the statement disables them: `duckdb_settings()` in 1.5.6
  has nothing for it, and the command does not rewrite the user's SQL.
- **Table functions ran on one thread** under `COPY` while insertion order was preserved. Turning that off
  took an export of 3 million rows from 17 s to 9 s.
- **Importing Parquet through JDBC is slow,** about 4 µs per row for fetching alone. One thread read 186,000 rows/s, and three
  threads on consecutive pages 290,000 (dry runs, loaded machine).
- **Regular expressions for timestamps** were over a third of a CSV import's parsing. A fast path for ISO 8601 took it from 264,000 to
  360,000 rows/s.
- **A totals row was imported as a row.** Of 134 generated variants of two sample files, this was the only silent misread. It
  now stops the import.
