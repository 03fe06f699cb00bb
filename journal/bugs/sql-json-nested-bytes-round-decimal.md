# `sql` rounds a decimal beside non-ASCII bytes in a JSON struct

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to SQL. It is a regression of [the unescaping of nested bytes](sql-text-round-trip-changes-values.md), and no release has it.
- **Symptom:** In a `STRUCT(code BLOB, amount DECIMAL(38,2))` whose code was `é`, the amount 12345678901234567890.12 became 12345678901234567741.44, with exit code 0.
- **Cause:** A value with a string that is no `BLOB` literal goes through `to_json`, which turns a decimal into a double.
- **Fix:** Its wide numbers are cast to text first.
- **Test:** The decimal case of `SqlAndImportIT.keepsAWideNumberBesideJsonTextThatIsNoBytesLiteral` fails without the fix.
- **Regression:** Another tester (a model) found that the replacement also changed quoted names, so a field `"price (decimal)"` was refused. It now skips quoted text, which `keepsAFieldNamedLikeATypeBesideJsonBytes` checks. [Named types](sql-json-decimal-type-spelling-rounds.md) needed another fix.
- **Cost:** One more cast for such a value.
