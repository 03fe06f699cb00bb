# `sql` changes some values that it exports to text and reads again

Status: open.

- **Found by** an independent tester (a model) of the fixes to import and SQL, as a lead, and a developer (a model).
- **Symptom:** Empty strings and bytes became null through `COPY FROM` a CSV file and through `IMPORT DATABASE`. With `EXPORT DATABASE (FORMAT json)`, the byte `\xFF` returns as those four characters. The exit code is 0.
- **Cause:** DuckDB reads `""` as null by default, and [does not unescape bytes in JSON](bug-sql-json-export-corrupts-printable-bytes.md).
- **Fix:** `EXPORT DATABASE` adds `allow_quoted_nulls false` to the CSV statements of its `load.sql`.
- **Still open:** `COPY FROM` a CSV file; pass that option, or use Parquet. Adding it always would refuse files that quote every field, so a fix needs the inference that `import` has. `IMPORT DATABASE` of JSON, whose statements DuckDB runs itself; a fix could rewrite them in `load.sql`. Neither was tried.
- **Still open for nested bytes:** An independent tester (a model) of the fixes to SQL found that `COPY FROM` JSON into a `BLOB[]`, or a `STRUCT` with a `BLOB`, turns the bytes 41 00 FF into the text `A\x00\xFF`. `JsonInputs` unescapes only columns of the type `BLOB`. A fix needs an expression that follows the nested type, and was not tried. Parquet keeps the bytes.
- **Test:** In `SqlAndImportIT`, `importsEmptyValuesOfAnExportedDatabase` covers the fix, and `keepsBytesThroughTextFiles` and `keepsNestedBytesThroughJson` are the expected failures.
