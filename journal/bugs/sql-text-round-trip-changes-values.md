# `sql` changes some values that it exports to text and reads again

Status: `PRAGMA import_database` is refused. The rest is reclassified as DuckDB's own behavior, which `DuckDbBehaviorTest` shows without Lodestar. The expected failures named below were replaced by those tests.

- **Found by** an independent tester (a model) of the fixes to import and SQL, as a lead, and a developer (a model).
- **Symptom:** Empty strings and bytes became null through `COPY FROM` a CSV file and through `IMPORT DATABASE`. With `EXPORT DATABASE (FORMAT json)`, the byte `\xFF` returned as those four characters. The exit code is 0.
- **Cause:** DuckDB reads `""` as null by default, and [does not unescape bytes in JSON](sql-json-export-corrupts-printable-bytes.md).
- **Fix:** `EXPORT DATABASE` adds `allow_quoted_nulls false` to the CSV statements of its `load.sql`.
- **Fix of `IMPORT DATABASE` of JSON:** The command runs `schema.sql` and `load.sql` itself, in one transaction, so that `JsonInputs` sees each `COPY`.
- **Fix of nested bytes:** An independent tester (a model) of the fixes to SQL found that `COPY FROM` JSON into a `BLOB[]`, or a `STRUCT` with a `BLOB`, turned the bytes 41 00 FF into the text `A\x00\xFF`. Each `BLOB` of a type is now read as text and then cast, also in `read_json`. If one string of a nested value is no `BLOB` literal, which no export writes, all its strings keep their bytes.
- **Fix of `EXPLAIN ANALYZE`:** An independent tester (a model) of the operator's tools found that `EXPLAIN ANALYZE COPY t FROM 'a.json'` kept the escapes, because `JsonInputs` needed `COPY` as the first token. It now skips that prefix.
- **Still open:** `COPY FROM` a CSV file, `read_csv` and `FROM 'FILE.csv'` read `""` as null; pass that option, or use Parquet. Adding it always would refuse files that quote every field, so a fix needs the inference that `import` has.
  `PRAGMA import_database`, and a `load.sql` that mixes formats, go to DuckDB unchanged and keep the escapes of JSON; no fix was tried. `keepsBytesThroughThePragmaOfAJsonImport` is that expected failure.
- **Reverted attempt:** Inferring the meaning of `""` in a first pass, which [dropped a row and misread other files](sql-copy-misreads-csv.md). The first version of the JSON fixes was reverted with it. That version also failed on fixed-size arrays, and its import was not atomic.
- **Test:** In `SqlAndImportIT`, `importsEmptyValuesOfAnExportedDatabase` covers the first fix. `keepsBytesThroughAJsonDatabaseExport`, `keepsNestedBytesThroughJson`, `unescapesNestedBytesInReadJson` and `unescapesJsonBytesInExplainAnalyze` fail without the JSON fixes. `rollsBackAJsonDatabaseImport` checks that the import stays atomic. `keepsBytesThroughCsv` and `keepsAnEmptyStringThroughReadCsv` are the expected failures.
- **Cost:** These statements store the rows of a JSON file twice if the table has bytes. The profile of `EXPLAIN ANALYZE` then describes the `INSERT` from the temporary table, without the reading of the file.

An independent tester (a model) of the JSON fixes also saw bytes stay escaped where the text of the statement does not show their type: inside `query('...')`, with a parameter as the type, and with an alias of `BLOB` that a macro resolves later.
The rewrite cannot see those. `SqlAndImportIT.unescapesJsonBytesOfAnIndirectType` is the expected failure.
