# `sql` skips its checks of some local Parquet reads

Status: fixed.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** Wide decimals and damaged pages give wrong values instead of a refusal with column aliases (`f(a, b)`), `MERGE ... USING`, a path as an argument of `EXECUTE` or of a scalar macro, or a computed path in `PIVOT` or in a join with a Lodestar table. With aliases, legacy dates do too. Build 4e0750cc has the same wrong values. Seen once: a join with a Lodestar table was refused although it did not read the wide column.
- **Cause:** From reading the code, `ParquetInputCheck` compares the plan's aliases with the file's column names, skips statements without a keyword such as `FROM`, and checks only literal paths if it gets no plan.
- **Fix:** The check takes the file's own column names from the plan, and tests no keywords. Without a plan, it uses [DuckDB's log of reads](sql-misreads-parquet.md).
- **Test:** `SqlAndImportIT.refusesAWideParquetDecimalWithAColumnAlias` fails without the fix. `refusesParquetDecimalsOfMoreThan38Digits` has the other forms.
- **Cost:** Every statement after a mention of Parquet is planned twice.
