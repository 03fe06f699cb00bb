# `sql` refuses a literal that a filter excludes

Status: open.

- **Found by** an independent tester (a model) of the fixes to import and SQL. It is a regression of [the check of indirect literals](bug-sql-casts-values.md).
- **Symptom:** `n = (SELECT x FROM p WHERE k = 'n')` exits with 2 if another row of `p`'s `VALUES` has a quoted fraction.
- **Cause:** `ConstantLineage` follows the constants of each column, not of each row, so a filter removes none.
- **Rejected:** Ignoring constants behind a filter, which would round them silently again.
- **Not tried:** Following rows, or replacing the cast with one that fails at run time if it rounds.
- **Workaround:** Cast the subquery, or write the numbers without quotes.
- **Test:** `SqlAndImportIT.acceptsALiteralThatAFilterExcludes` is the expected failure.
