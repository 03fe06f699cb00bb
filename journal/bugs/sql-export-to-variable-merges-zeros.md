# A Parquet export to a path in a variable merges -0.0 with 0.0

Status: fixed.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** After `SET VARIABLE p = 't.parquet'; COPY t TO (getvariable('p'))`, all 200 zeros had one sign, although 100 were negative. Build 4e0750cc does the same.
- **Cause:** `ParquetExports.usesDefaultDictionaries` looks for `.parquet` in the statement's tokens, so this export keeps its dictionaries.
- **Fix:** DuckDB binds a trivial export with the same target and format, and with an option that only Parquet accepts.
- **Test:** `SqlAndImportIT.exportsNegativeZeroToAPathInAVariable` fails without the fix.
- **Cost:** One more bind per export.
