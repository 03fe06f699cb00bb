# `COPY FROM` in `sql` misread or refused valid CSV files

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to SQL. No release had it.
- **Symptom:** The first row of a file without a header was dropped if it had `""` in a numeric column. A quoted null string was refused, and nulls became empty strings after a quoted header or with `SKIP`. A file was refused if a field had another line ending than the records.
- **Cause:** An attempt to [keep empty strings](sql-text-round-trip-changes-values.md) inferred the meaning of `""` in extra passes, whose header detection and options differed from those of the statement.
- **Fix:** The attempt is reverted, so DuckDB reads the file once, with the user's options.
- **Test:** `SqlAndImportIT.copiesEveryRowAndNullOfACsvFile` fails without the revert.
- **Cost:** `""` is null again unless `allow_quoted_nulls` is false.
