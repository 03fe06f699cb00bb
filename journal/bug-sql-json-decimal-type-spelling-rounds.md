# `read_json` rounds a decimal of a named type beside non-ASCII bytes

Status: open.

- **Found by** an independent tester (a model) of [the fix for other decimals](bug-sql-json-nested-bytes-round-decimal.md). Like that bug, it is a regression against build 4e0750cc.
- **Symptom:** In a struct whose `BLOB` field was `é`, 12345678901234567890.12 became 12345678901234567741.44, if its type was a `CREATE TYPE` alias, `"DECIMAL"(38,2)` or `DECIMAL(38,2) ARRAY`. `COPY FROM` is right, since it has normalized types.
- **Cause:** The fix matches the spelling of the type in the query.
- **Partial fix:** The pattern also accepts `ARRAY`, which was not tested. Normalizing the type through DuckDB first would cover the rest, and was not tried.
- **Why the unescaping stays:** Without it, every nested `BLOB` of the command's own JSON exports is read wrongly.
- **Test:** `SqlAndImportIT.keepsADecimalOfANamedTypeBesideJsonBytes` is expected to fail.
