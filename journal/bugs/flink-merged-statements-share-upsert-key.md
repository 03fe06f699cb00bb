# Merged Flink statements lost a row that moved between them

Status: fixed. Outcome: refused.

**Found** by a new test of [plan admission](../flink-plan-admission.md). Two statements wrote one table with `table.exec.sink.upsert-materialize` = `FORCE`, and 19 of 39 rows were missing after they had moved between the statements.

**Cause.** Flink merges such statements into a union with one materializer, which keeps the first statement's upsert key. It then stores one row for both branches, so a late retraction removes the other branch's row.

**Fix.** A materializer with an upsert key does not count as the materializer of a union, so the plan is refused. One `INSERT` with `UNION ALL` has no upsert key, and is right.

**Test.** `UnsafeOptionsIT.mergedStatementsWithMaterializerAreRefused`.
