# `sql` reads its own JSON export of bytes as other bytes

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to import and SQL. It is a regression of [the escaping of every byte](sql-copy-corrupts-bytes.md); build 4e0750cc changed only unprintable bytes.
- **Symptom:** `COPY FROM` a JSON file, or `read_json` with a `BLOB` column, returned the 32 bytes of `\x53\x4B...` for `SKU12345`, with exit code 0.
- **Cause:** DuckDB's JSON reader copies a string into a `BLOB` without unescaping it.
- **Fix:** The command unescapes such columns. `COPY FROM` goes through a temporary table, and `read_json` through a subquery. A string that is no `BLOB` literal keeps its bytes.
- **Rejected:** Exporting printable bytes as they are, which `import` takes for base64. No form suits both readers.
- **Failed attempt:** Detecting the format by binding a `COPY` with an option of JSON. For another format, the failure aborted the user's transaction.
- **Remainder:** Another tester (a model) found that `FORMAT ('json')` and `FORMAT getvariable('f')` kept the escapes, because only the next token was read. The option is now evaluated. An independent tester (a model) of the operator's tools found the same for `FORMAT get_format()`, which was taken for a bare word. A call without arguments is now evaluated too; `unescapesJsonBytesIfAMacroReturnsTheFormat` fails without that.
- **Limit:** Nested bytes needed [another fix](sql-text-round-trip-changes-values.md). `read_json` is recognized without a schema name or `WITH ORDINALITY`, and if `columns` is written as `{name: 'BLOB'}`. A separate DuckDB needs `code::BLOB` on the text.
- **Test:** `SqlAndImportIT.readsBytesThatItExportedToJson` and `copiesFromAFileInATransaction`.
- **Cost:** Such a `COPY` stores its rows twice. Such a `read_json` needs an alias to qualify its columns, and `filename = true` for that column.
