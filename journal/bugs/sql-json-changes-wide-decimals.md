# `lodestar sql` rounds wide decimals in JSON

Status: reclassified, not fixed: it is DuckDB's own behavior, which `DuckDbBehaviorTest` shows without Lodestar. The expected failures named below were replaced by those tests.

- **Found by** an independent tester (a model) of the fixes of `sql`. Build 4e0750cc has it too.
- **Symptom:** The `DECIMAL(18,2)` 1234567890123456.78 is exported exactly, and `COPY FROM`, `read_json` and `IMPORT DATABASE` read it as 1234567890123456.80. `lodestar import` is exact.
- **Cause:** DuckDB 1.5.6 parses every JSON number with a fraction as a double.
- **Attempts:** Reading the field as `VARCHAR` or `JSON`, or extracting it from `read_json_objects`, gives 1234567890123456.8 too, so no rewrite of the query gets the digits.
  Exporting strings would fix only this program's own files. It would also turn every `DECIMAL(18,2)` into text for other programs and for `read_json` without declared types, so we did not run it.
  What remains is to copy each input with quoted numbers, which needs DuckDB's handling of globs, compression and pipes a second time.
- **Related:** A [wide fraction](sql-json-export-invalid-fraction.md) inside a list or struct, or in `EXPORT DATABASE`, is still exported as invalid JSON.
- **Tests:** `SqlAndImportIT.keepsAWideDecimalThroughJson`, `exportsADatabaseWithAWideFractionAsValidJson` and `exportsANestedWideFractionAsValidJson` are expected to fail.
