# `read_json` rounds a decimal of a named type beside non-ASCII bytes

Status: fixed.

- **Found by** an independent tester (a model) of [the fix for other decimals](sql-json-nested-bytes-round-decimal.md). Like that bug, it is a regression against build 4e0750cc.
- **Symptom:** In a struct whose `BLOB` field was `é`, 12345678901234567890.12 became 12345678901234567741.44, if its type was a `CREATE TYPE` alias, `"DECIMAL"(38,2)` or `DECIMAL(38,2) ARRAY`. `COPY FROM` is right, since it has normalized types.
- **Cause:** That fix matched the spelling of the type in the query. So did the search for `BLOB`: an alias of it, `"BLOB"` and `BLOB ARRAY` kept the escapes of an export.
- **Fix:** `JsonInputs` has DuckDB normalize each declared type first. A macro can name a type that is created later. Its value is then only cast, so text that is no `BLOB` literal is an error and nothing is rounded.
- **Test:** In `SqlAndImportIT`, all cases of `keepsADecimalOfANamedTypeBesideJsonBytes`, `unescapesJsonBytesOfANamedType` and `neverRoundsAJsonDecimalInAMacroThatPrecedesItsType` fail without the fix. The original case passes on real processes.
- **Cost:** One prepared statement for each declared column. In a view or macro, a column with `BLOB` beside an alias refuses text that is no `BLOB` literal. There, bytes that come only from an alias [stay escaped](sql-text-round-trip-changes-values.md), as before.
  With an alias of `BLOB`, as with `BLOB` itself, `CALL read_json` and the virtual column `filename` fail.
- **A regression of this fix,** found by another independent tester (a model): a view or macro kept a type that was replaced later, and rounded 1.2345 to 1.23. It now keeps the declared spelling. Both cases of `followsAReplacedTypeBesideJsonBytes` fail without that.
  A third tester showed that this missed an alias of a whole struct, and took a field's name for a type. `followsAReplacedStructTypeWithJsonBytes` and `readsJsonTextAsBytesInAViewIfAFieldHasTheNameOfAType` fail without those corrections.
