# `sql` compares a tuple of constants inexactly

Status: fixed.

- **Found by** a developer (a model), in a test of [floating-point literals](bug-sql-rounds-quoted-float-literal.md). DuckDB 1.5.6 alone shows it too.
- **Symptom:** `(id, stock) = (2, 1.5)` matches the integer 2, and `(id, price) = (2, '1.251')` the decimal 1.25. `(id, seen) IN ((2, '2027-01-01 00:00'), ...)` and `(id, stock) = (2, '2.0')` match no row, although the separate comparisons do.
- **Cause:** In a tuple, DuckDB gives a quoted literal the type `VARCHAR`, and casts the other operand to it. Its optimizer `expression_rewriter` moves the cast of a tuple, list or struct to the constant, which rounds.
- **Failed attempt:** Giving each literal an exact type, as outside tuples. The typed constant is rounded too, so `(stock, note) = ('1.5', 'a')` would become wrong.
- **Fix:** That optimizer is disabled for a statement whose plan compares such a cast. `NestedComparisons` pairs the elements of the operands, and each quoted literal gets the other element's type, or an exact one. Other text, such as a column or a variable, is refused opposite another type, because it could be compared as text or by value.
- **Limit:** A statement without a plan [can still be inexact](bug-sql-casts-values.md).
- **Test:** In `SqlAndImportIT`, `roundsNoConstantOfATuple`, `comparesAQuotedTimeInATupleByValue`, `comparesNestedValuesByElement` and `refusesToCompareAnElementAsText` fail without the fix.
- **Cost:** In a script with a tuple, list or struct, each statement is bound twice more, and a pipe is copied first. A statement that compares such a cast, or reads CSV, runs without constant folding. `(a.id, a.n) = (b.id, b.text)` needs a cast, even if the text is canonical.
