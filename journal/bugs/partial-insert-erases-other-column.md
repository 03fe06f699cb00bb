# A partial INSERT erased another column

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. With a computed column declared before `stock`, `INSERT INTO t (sku, stock)` left `stock` and set `price` to null.

**Cause.** Flink's target indexes count all declared columns. The sink took them for indexes of the physical row.

**Fix.** `LodestarTableSink` maps each index to its name, and refuses one that names no stored column.

**Tests.** `SqlIT.partialInsertSkipsDeclaredColumnsThatAreNotStored` fails without the fix. The reproduction passes.

**Cost.** None.
