# `sql` refuses a literal that a filter excludes

Status: open.

- **Found by** an independent tester (a model) of the fixes to import and SQL. It is a regression of [the check of indirect literals](bug-sql-casts-values.md).
- **Symptom:** `n = (SELECT x FROM p WHERE k = 'n')` exits with 2 if another row of `p`'s `VALUES` has a quoted fraction.
- **Cause:** `ConstantLineage` follows the constants of each column, not of each row, so a filter removes none.
- **Rejected:** Ignoring constants behind a filter, which would round them silently again.
- **Fix:** The compared column or subquery is wrapped in an expression that fails at run time on each such constant. The statement is then analyzed again, and refused if a cast has no such check.
- **Still open:** The cast of `USING`, of `NATURAL JOIN` or inside a macro has no text in the statement to wrap, so it is refused as before. Following rows instead of columns was not tried; it would cover only simple filters.
- **Workaround:** Join with `ON`, cast the column, or write the numbers without quotes.
- **Test:** In `SqlAndImportIT`, `acceptsALiteralThatAFilterExcludes` and `refusesALiteralOnlyIfItPassesTheFilter` fail without the fix. `acceptsAJoinColumnWhoseLiteralAFilterExcludes` is the expected failure.
- **Cost:** Such a refusal comes when the statement runs, and only if a row has the constant.
