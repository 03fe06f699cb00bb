# `sql` changes some values that it exports to text and reads again

Status: open.

- **Found by** an independent tester (a model) of the fixes to import and SQL, as a lead, and a developer (a model).
- **Symptom:** Empty strings and bytes became null through `COPY FROM` a CSV file and through `IMPORT DATABASE`. With `EXPORT DATABASE (FORMAT json)`, the byte `\xFF` returns as those four characters. The exit code is 0.
- **Cause:** DuckDB reads `""` as null by default, and [does not unescape bytes in JSON](bug-sql-json-export-corrupts-printable-bytes.md).
- **Fix:** `EXPORT DATABASE` adds `allow_quoted_nulls false` to the CSV statements of its `load.sql`.
- **Still open:** `COPY FROM` a CSV file; pass that option, or use Parquet. Adding it always would refuse files that quote every field, so a fix needs the inference that `import` has. `IMPORT DATABASE` of JSON, whose statements DuckDB runs itself; a fix could rewrite them in `load.sql`. `read_csv` and `FROM 'FILE.csv'` read `""` as null too.
- **Still open for nested bytes:** An independent tester (a model) of the fixes to SQL found that `COPY FROM` JSON into a `BLOB[]`, or a `STRUCT` with a `BLOB`, turns the bytes 41 00 FF into the text `A\x00\xFF`. `JsonInputs` unescapes only columns of the type `BLOB`. A fix needs an expression that follows the nested type. Parquet keeps the bytes.
- **Still open in `EXPLAIN ANALYZE`:** An independent tester (a model) of the operator's tools found that `EXPLAIN ANALYZE COPY t FROM 'a.json'` keeps the escapes, because `JsonInputs` needs `COPY` as the first token. No fix was tried: with the staging table, the profile would describe an `INSERT` instead.
- **Reverted attempt:** Inferring the meaning of `""` in a first pass, which [dropped a row and misread other files](bug-sql-copy-misreads-csv.md). The same change ran the statements of a JSON import separately, and read each nested `BLOB` as text before a cast. No defect was found in those parts, but they shared its code and were reverted with it.
- **Test:** In `SqlAndImportIT`, `importsEmptyValuesOfAnExportedDatabase` covers the fix. `keepsBytesThroughTextFiles`, `keepsNestedBytesThroughJson`, `keepsAnEmptyStringThroughReadCsv` and `unescapesJsonBytesInExplainAnalyze` are the expected failures.
