# Bytes that `COPY` exports to CSV or JSON are imported as other bytes

Status: fixed.

- **Found by** an independent tester (a model) of the clients. Build 4e0750cc has it too.
- **Symptom:** The bytes `SKU12345` became `48 a5 35 db 7e 39`. Both commands exited with 0.
- **Cause:** DuckDB writes printable bytes as they are, and `import` reads text as base64.
- **Fix:** Such an export escapes every byte, as in `\x53\x4B`, and `import` reads that form.
- **Rejected:** Base64, which DuckDB's own `COPY FROM` would read as other bytes. Escaping only the first byte, since `\x5341` is PostgreSQL's form of two bytes.
- **Limit:** A pipe is copied first if the script names a table with bytes. Otherwise, or if a variable or a list names the pipe, the statement cannot be analyzed and keeps DuckDB's form. So does `EXPORT DATABASE`, whose files are for `IMPORT DATABASE`.
- **Test:** `SqlAndImportIT.importsExportedBytes` and `escapesExportedBytesBesideAPipe`. The original case passes on real processes.
- **Cost:** A byte takes four characters. Every `COPY` to a file binds its query once more.
