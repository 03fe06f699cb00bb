# `sql` rounds a quoted time in the join of a macro or view

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to SQL. It is a regression of [the fix for `date(column)`](sql-refuses-date-of-literal.md).
- **Symptom:** A table macro with `JOIN (SELECT x AS d) USING (d)` matched the `DATE` 2027-01-01 for the argument `'2027-01-01 12:00'`, with exit code 0.
- **Cause:** The check looked for `USING` and `NATURAL` only in the calling statement, so it took the join's cast for `date(d)`.
- **Fix:** It also reads, transitively, the catalog's definitions of the macros and views that the statement names, and the strings that it passes to `query`.
- **Limit:** A computed argument of `query` is not followed. See [the other open cases](sql-casts-values.md).
- **Test:** `SqlAndImportIT.refusesToRoundAJoinColumnOfADefinition` fails without the fix. `acceptsTheDateOfAMacroArgument` covers valid use.
- **Cost:** One query of the catalog for a statement with such a cast. `date(column)` of a quoted time is also refused if one of those definitions has a `NATURAL` join, or that column in `USING`; `column::DATE` is not.
