# `sql` skips its checks of some local Parquet reads

Status: open.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** Wide decimals and damaged pages give wrong values instead of a refusal with column aliases (`f(a, b)`), `MERGE ... USING`, a path as an argument of `EXECUTE` or of a scalar macro, or a computed path in `PIVOT` or in a join with a Lodestar table. With aliases, legacy dates do too. Build 4e0750cc has the same wrong values. Seen once: a join with a Lodestar table was refused although it did not read the wide column.
- **Cause:** From reading the code, `ParquetInputCheck` compares the plan's aliases with the file's column names, skips statements without a keyword such as `FROM`, and checks only literal paths if it gets no plan.
- **Possible fix, not attempted:** Select columns by index, and remove the keyword test.
- **Workaround:** Read the file by a literal path, without column aliases, in a statement of its own.
- **Test:** `SqlAndImportIT.refusesAWideParquetDecimalWithAColumnAlias` is the expected failure. It covers only column aliases.
