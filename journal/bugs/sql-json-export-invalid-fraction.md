# A JSON export of a `DECIMAL(18,18)` was invalid

Status: fixed for a `COPY` of columns of that type. Inside a list or struct, and in `EXPORT DATABASE`, it is [open](sql-json-changes-wide-decimals.md).

- **Found by** an independent tester (a model) of the clients and connectors. Build 4e0750cc has it too.
- **Symptom:** `COPY rates TO 'rates.json'` wrote `.500000000000000000`, and neither `import` nor `sql` read the file.
- **Cause:** DuckDB prints no leading zero for a `DECIMAL(p,p)`, and copies that text into JSON if p is above 15.
- **Fix:** `TextExports` writes such a column as a string. A wider type would do only up to p = 37, and would be read back as a double.
- **Test:** All cases of `SqlAndImportIT.exportsAWideFractionAsValidJson` fail without the fix.
- **Cost:** These values are JSON strings, unlike other decimals. As with bytes, an export beside a pipe is not rewritten.
