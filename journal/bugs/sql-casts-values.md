# `sql` cast or printed some values wrongly

Status: partly fixed by refusals: of a column's literal in an `IN` list, and of a selected infinite constant beside a table's greatest date (`SqlAndImportIT`). Macros and `query` are reclassified as DuckDB's own behavior, which `DuckDbBehaviorTest` shows without Lodestar. The expected failures named below were replaced by those tests.

- **Found by** the model-based test and a developer (a model), and then documented as limits.
- **Symptom:** `stock = '1.5'` meant `stock = 2`, and a quoted time lost digits. `COPY` to Parquet merged -0.0 with 0.0. Infinite dates printed as finite ones, and `TIME '24:00:00'` failed after rows were printed.
- **Cause:** DuckDB rounds a quoted literal to the other operand's type, and compares dictionary entries as numbers. Its driver has no value for an infinite time or for 24:00:00.
- **Fix:** [The plan, or parameters](sql-group-by-rounds-literal.md) in place of the literals, reveal their types; a pipe is copied first. A row of nulls stands in for each scan of CSV or JSON, which has no plan, and text constants are followed through the plan's columns. The command then gives a literal that would be rounded an exact type, or refuses it. Exports of floating-point columns get no dictionaries. Infinities print as such, and results with times are converted once before printing.
- **Rejected:** Refusing a query that has an infinite constant and reads the greatest date. That constant is SQL's name for the date, and the model-based test gets right results with it. Refusing every cast of a text column beside a quoted fraction, which would refuse right joins.
- **Still open:** A literal is still rounded if it comes from a macro's body, a variable, a subquery or a `WITH` clause, and the statement has no plan because it reads CSV through a view, a macro or an unquoted name; or if a variable or a list names a pipe. A text column that is computed or stored is cast by DuckDB's rules. DuckDB encodes infinity like the greatest date or timestamp, which a table can hold, so a query that reads such a value cannot distinguish the two. For the same reason, the extreme nanosecond timestamps of a local Parquet file print as infinities.
- **Still open in table macros:** An independent tester (a model) of the fixes to SQL found that a literal is rounded if a subquery or `WITH` inside a table macro or `query('...')` passes it to a comparison, as in `WITH p AS (SELECT x AS s) FROM t, p WHERE id = s`. Presumably the cast's location refers to the inner text, but is looked up in the calling statement. Also, a script is not checked if its only such literal is inside the string of `query`. A plan does not say which text a location refers to, so a guess could refuse a cast that the user wrote.
- **Still open in `IN` lists:** Another tester (a model) found that `id IN (x, 7)` rounds if `x` is `'1.5'` from `VALUES`. No fix was tried. `roundsNoLiteralOfAColumnInAnInList` is the expected failure.
- **Reverted attempt:** Taking a cast in a table macro for implicit unless a definition casts that column, and replacing views of CSV with a row of nulls. It passed its tests, but shared its code with [an analysis that broke other statements](sql-nested-analysis-breaks-other-statements.md), and was reverted with it.
- **Test:** In `SqlAndImportIT`, `comparesQuotedLiteralsExactly`, `comparesAQuotedMacroArgumentExactly`, `refusesToCompareATimestampWithNanoseconds`, `exportsNegativeZero`, `printsInfiniteTimes` and `printsNoRowBeforeATimeOutsideTheSupportedRange` fail without the fix. The model-based test exports with default options again. `refusesToRoundAnIndirectLiteral` covers `VALUES`, subqueries and CSV. `roundsNoLiteralOfAMacroBesideAViewOfCsv`, `roundsNoLiteralInATableMacroOrQueryString` and `distinguishesTheGreatestDateFromInfinity` are the expected failures.
- **Cost:** The command has a lexer for DuckDB's dialect, and binds some statements, and their CSV files, more often. Exports without dictionaries can be larger. A time with digits below a microsecond is refused as an argument of a function too.
