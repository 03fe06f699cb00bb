# `sql` refuses a literal that a filter excludes

Status: reclassified, not fixed: only running the statement shows which rows a filter excludes, and the refusal says what to write instead (`SqlAndImportIT.refusesAColumnWithALiteralThatWouldBeRounded`). The expected failures named below were replaced by those tests.

- **Found by** an independent tester (a model) of the fixes to import and SQL. It is a regression of [the check of indirect literals](sql-casts-values.md).
- **Symptom:** `n = (SELECT x FROM p WHERE k = 'n')` exits with 2 if another row of `p`'s `VALUES` has a quoted fraction.
- **Cause:** `ConstantLineage` follows the constants of each column, not of each row, so a filter removes none.
- **Rejected:** Ignoring constants behind a filter, which would round them silently again.
- **Reverted attempt:** A check that fails at run time if the cast rounds. A refused `COPY` then [deleted the previous export](sql-refused-copy-deletes-export.md).
- **Not tried:** Following rows, or that check only in a query without side effects.
- **Workaround:** Cast the subquery, or write the numbers without quotes.
- **Test:** `SqlAndImportIT.acceptsALiteralThatAFilterExcludes` is the expected failure.
