# `sql` cast or printed some values wrongly

Status: open.

- **Found by** the model-based test and a developer (a model), and then documented as limits.
- **Symptom:** `stock = '1.5'` meant `stock = 2`, and a quoted time lost digits. `COPY` to Parquet merged -0.0 with 0.0. Infinite dates printed as finite ones, and `TIME '24:00:00'` failed after rows were printed.
- **Cause:** DuckDB rounds a quoted literal to the other operand's type, and compares dictionary entries as numbers. Its driver has no value for an infinite time or for 24:00:00.
- **Fix:** The command prepares each statement with parameters in place of compared literals, which reveals their types. It then gives a literal that would be rounded an exact type, or refuses it. Exports of floating-point columns get no dictionaries. Infinities print as such, and results with times are converted once before printing.
- **Rejected:** Finding the casts in DuckDB's plan. Its JSON form fails for a query that reads CSV.
- **Still open:** A literal that is no direct operand of a comparison, such as an argument of a macro or of `coalesce`, or that is in a macro's body or in a statement that reads a pipe, is still rounded. DuckDB encodes infinity like the greatest date or timestamp, which a table can hold, so a query that reads such a value cannot distinguish the two.
- **Test:** In `SqlAndImportIT`, `comparesQuotedLiteralsExactly`, `refusesToCompareATimestampWithNanoseconds`, `exportsNegativeZero`, `printsInfiniteTimes` and `printsNoRowBeforeATimeOutsideTheSupportedRange` fail without the fix. The model-based test exports with default options again. `comparesAQuotedMacroArgumentExactly` and `distinguishesTheGreatestDateFromInfinity` are the expected failures.
- **Cost:** The command has a lexer for DuckDB's dialect, and binds some statements more often. Exports without dictionaries can be larger.
