# `sql` compares a tuple of constants inexactly

Status: fixed by a refusal: a comparison of tuples whose plan casts a column is refused (`SqlAndImportIT.refusesToCastAColumnOfATuple`). Beside a view of CSV or a pipe there is no plan, which is reclassified as DuckDB's own behavior (`DuckDbBehaviorTest`). The expected failures named below were replaced by those tests.

- **Found by** a developer (a model), in a test of [floating-point literals](sql-rounds-quoted-float-literal.md). DuckDB 1.5.6 alone shows it too.
- **Symptom:** `(id, stock) = (2, 1.5)` matches the integer 2, and `(id, price) = (2, '1.251')` the decimal 1.25. `(id, seen) IN ((2, '2027-01-01 00:00'), ...)` and `(id, stock) = (2, '2.0')` match no row, although the separate comparisons do.
- **Cause:** In a tuple, DuckDB gives a quoted literal the type `VARCHAR`, and casts the other operand to it. The results suggest that its optimizer moves the cast of a tuple to the constant, which rounds.
- **Failed attempt:** Giving each literal an exact type, as outside tuples. The typed constant is rounded too, so `(stock, note) = ('1.5', 'a')` would become wrong.
- **Reverted attempt:** Disabling the optimizer `expression_rewriter` for such a statement, together with a cast of each quoted literal to the other element's type. The comparisons were exact, but it [lost piped rows, slowed joins and refused right queries](sql-nested-analysis-breaks-other-statements.md). A version that analyzes only statements that compare a tuple was not tried.
- **Workaround:** Compare the columns separately.
- **Test:** In `SqlAndImportIT`, `roundsNoConstantOfATuple` and `comparesAQuotedTimeInATupleByValue` are the expected failures.
