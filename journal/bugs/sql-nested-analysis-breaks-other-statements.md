# The analysis of tuples in `sql` broke statements that compare none

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to SQL. No release had it.
- **Symptom:** In a script with a tuple, a list or `split_part`, `COPY FROM stdin` loaded no rows with exit code 0, `nextval` was evaluated too often, a join of CSV files with `OR` was quadratic, and an `IN` filter on the bucket key was as slow as a full scan. Unaliased tuple comparisons had other column names, and some right queries, such as `(id, sku) = (3, 2)`, were refused.
- **Cause:** An attempt to [compare tuples exactly](sql-compares-tuples-inexactly.md) bound each statement of such a script, which consumes a pipe and evaluates some expressions. It also disabled the optimizer `expression_rewriter`, which hash joins, and probably key filters, need.
- **Fix:** The attempt is reverted, because these uses are more common than those that it corrected.
- **Test:** In `SqlAndImportIT`, `copiesFromStandardInputInAScriptWithAListFunction`, `evaluatesNextvalOnceInAScriptWithAList` and `keepsTheExpressionRewriterEnabled` fail without the revert. The last checks the optimizer's setting, not the duration.
- **Cost:** Tuples are compared inexactly again.
