# `sql` changes some values that it exports to text and reads again

Status: open.

- **Found by** an independent tester (a model) of the fixes to import and SQL, as a lead, and a developer (a model).
- **Symptom:** Empty strings and bytes became null through `COPY FROM` a CSV file and through `IMPORT DATABASE`. With `EXPORT DATABASE (FORMAT json)`, the byte `\xFF` returns as those four characters. The exit code is 0.
- **Cause:** DuckDB reads `""` as null by default, and [does not unescape bytes in JSON](bug-sql-json-export-corrupts-printable-bytes.md).
- **Fix:** `EXPORT DATABASE` adds `allow_quoted_nulls false` to the CSV statements of its `load.sql`.
- **Fix of `COPY FROM` CSV:** Adding that option always would refuse files that quote every field. So a first pass reads the fields as text, and `""` is null only if a column of another type has it, or if the file has no other null and its first two lines are fully quoted.
- **Fix of JSON:** The command runs the statements of an `IMPORT DATABASE` of JSON itself. An independent tester (a model) of the fixes to SQL found that bytes in a list or struct stayed escaped too; each `BLOB` of a type is now read as text and then cast.
- **Still open:** `read_csv` and `FROM 'FILE.csv'` read `""` as null. They infer the types, so the option would turn a numeric column with `""` into text, and a first pass has no table to check against. No fix was tried.
- **Test:** In `SqlAndImportIT`, `importsEmptyValuesOfAnExportedDatabase`, `keepsBytesThroughTextFiles`, `keepsNestedBytesThroughJson`, `unescapesNestedBytesInReadJson` and `infersWhetherAQuotedEmptyFieldIsNull` fail without the fixes. `keepsAnEmptyStringThroughReadCsv` is the expected failure.
- **Cost:** `COPY FROM` into a text column stores a CSV file's rows twice, and copies a pipe first. An `IMPORT DATABASE` of JSON that fails keeps its earlier statements, unless it is in a transaction.
