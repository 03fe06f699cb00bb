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
- **Table functions ran on one thread** under `COPY` while insertion order was preserved. Turning that off
  took an export of 3 million rows from 17 s to 9 s.
- **Importing Parquet through JDBC is slow,** about 4 µs per row for fetching alone. One thread read 186,000 rows/s, and three
  threads on consecutive pages 290,000 (dry runs, loaded machine).
- **Regular expressions for timestamps** were over a third of a CSV import's parsing. A fast path for ISO 8601 took it from 264,000 to
  360,000 rows/s.
- **A totals row was imported as a row.** Of 134 generated variants of two sample files, this was the only silent misread. It
  now stops the import.
