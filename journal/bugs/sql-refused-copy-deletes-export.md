# A `COPY` that `sql` refused deleted the previous export

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to SQL. No release had it.
- **Symptom:** `COPY (... WHERE id = (SELECT '1.5')) TO 'export' (PARTITION_BY part, OVERWRITE)` exited with 2 and left no files.
- **Cause:** An attempt to [accept filtered literals](sql-refuses-filtered-literal.md) deferred the refusal to run time, after DuckDB has emptied the directory.
- **Fix:** The attempt is reverted, so the refusal precedes the statement.
- **Test:** `SqlAndImportIT.keepsThePreviousExportIfALiteralIsRefused` fails without the revert.
- **Cost:** A literal that a filter excludes is refused again.
