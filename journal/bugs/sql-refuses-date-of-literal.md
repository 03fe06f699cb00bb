# `sql` refuses `date(column)` of a quoted time

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to import and SQL. It is a regression of [the check of indirect literals](sql-casts-values.md).
- **Symptom:** `day = date(start)` exited with 2 if `start` was a quoted time from `WITH`, `VALUES` or a subquery.
- **Cause:** The check took every cast without a location for the implicit cast of a join with `USING`. DuckDB's parser turns `date(x)` into such a cast too.
- **Fix:** A cast to `DATE` without a location is implicit only if `USING` names its column, or the statement has a `NATURAL` join.
- **Test:** In `SqlAndImportIT`, `acceptsTheDateOfAnIndirectLiteral` and `refusesToRoundAJoinColumnToADate`.
- **Cost:** In those two cases `date(column)` is still refused; `column::DATE` is not.
