# A refused REPLACE TABLE had already dropped the table

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. `CREATE OR REPLACE TABLE t AS ...` without a primary key failed, and `t` was gone.

**Cause.** Flink drops the table before the catalog sees the new definition.

**Fix.** The catalog refuses that drop, and names the alternative. It cannot validate what it has not seen, and Lodestar has no rename with which to stage a replacement. Only the call stack distinguishes the drop from `DROP TABLE`.

**Tests.** `SqlIT.refusedReplacementKeepsTheTable` fails without the fix. The reproduction keeps all rows in its three cases.

**Cost.** A valid replacement of an existing table needs two statements too.
