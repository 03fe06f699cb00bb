# `sql` rounds a quoted literal to a `FLOAT` or `DOUBLE` column

Status: fixed.

- **Found by** an independent tester (a model) of the clients. Build 4e0750cc has it too.
- **Symptom:** `f = '0.100000001'` matched the `FLOAT` 0.1, and `d = '9007199254740993'` the `DOUBLE` 2^53, unlike in `scan --where`.
- **Cause:** The check of [quoted literals](sql-casts-values.md) took floating-point types for exact, and ignored whole numbers.
- **Fix:** A compared literal is refused unless the nearest value prints as it. The error names that value. DuckDB has no type in which it could compare the literal with every `DOUBLE`.
- **Remainder:** The first fix recognized a comparison only by the neighboring tokens. Another tester (a model) found that parentheses, `nullif`, a macro's argument and a tuple still rounded. The plan's comparisons now count too.
- **Test:** `SqlAndImportIT.refusesToRoundALiteralToFloatingPoint`. The original case now ends with that error.
- **Cost:** A statement with a quoted number of eight or more digits is bound once more, and its pipe is copied first.
