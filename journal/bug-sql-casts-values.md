# `sql` cast or printed some values wrongly

Status: open.

- **Found by** the model-based test and a developer (a model), and then documented as limits.
- **Symptom:** `stock = '1.5'` meant `stock = 2`, and a quoted time lost digits. `COPY` to Parquet merged -0.0 with 0.0. Infinite dates printed as finite ones, and `TIME '24:00:00'` failed after rows were printed.
- **Cause:** DuckDB rounds a quoted literal to the other operand's type, and compares dictionary entries as numbers. Its driver has no value for an infinite time or for 24:00:00.
- **Fix:** [The plan, or parameters](bug-sql-group-by-rounds-literal.md) in place of the literals, reveal their types; a pipe is copied first. A row of nulls stands in for each scan of CSV or JSON, which has no plan, and text constants are followed through the plan's columns. The command then gives a literal that would be rounded an exact type, or refuses it. Exports of floating-point columns get no dictionaries. Infinities print as such, and results with times are converted once before printing.
- **Rejected:** Refusing a query that has an infinite constant and reads the greatest date. That constant is SQL's name for the date, and the model-based test gets right results with it. Refusing every cast of a text column beside a quoted fraction, which would refuse right joins.
- **Still open:** A literal is still rounded if it comes from a macro's body, a variable, a subquery or a `WITH` clause, and the statement has no plan because it reads CSV through a macro that has a tuple or gets such a literal; or if a variable or a list names a pipe. There, a [tuple](bug-sql-compares-tuples-inexactly.md) is compared by DuckDB's rules too, if the script has a quoted number or time. A row of nulls stands in for other views, macros and unquoted names that read CSV. A text column that is computed or stored is cast by DuckDB's rules. DuckDB encodes infinity like the greatest date or timestamp, which a table can hold, so a query that reads such a value cannot distinguish the two. For the same reason, the extreme nanosecond timestamps of a local Parquet file print as infinities.
- **Table macros:** An independent tester (a model) of the fixes to SQL found that a literal is rounded if a subquery or `WITH` inside a table macro or `query('...')` passes it to a comparison, as in `WITH p AS (SELECT x AS s) FROM t, p WHERE id = s`. The cast's location refers to the inner text, and a plan does not say which text that is. Such a cast now counts as implicit unless the statement or a definition casts that column, a macro's parameter or a parenthesized expression; then the literal is still rounded. The strings of `query` are searched for literals too.
- **Test:** In `SqlAndImportIT`, `comparesQuotedLiteralsExactly`, `comparesAQuotedMacroArgumentExactly`, `refusesToCompareATimestampWithNanoseconds`, `exportsNegativeZero`, `printsInfiniteTimes` and `printsNoRowBeforeATimeOutsideTheSupportedRange` fail without the fix. The model-based test exports with default options again. `refusesToRoundAnIndirectLiteral` covers `VALUES`, subqueries and CSV. `roundsNoLiteralOfAMacroBesideAViewOfCsv` and `roundsNoLiteralInATableMacroOrQueryString` fail without the later fixes. `roundsNoArgumentOfAMacroThatReadsCsv` and `distinguishesTheGreatestDateFromInfinity` are the expected failures.
- **Cost:** The command has a lexer for DuckDB's dialect, and binds some statements, and their CSV files, more often. Exports without dictionaries can be larger. A time with digits below a microsecond is refused as an argument of a function too.
