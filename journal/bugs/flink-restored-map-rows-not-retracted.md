# Flink's materializer never retracted the rows that it had restored into a map

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes, as a regression of 6824e51b. A join with `ON CONFLICT` selects the metadata timestamp, and resumes a savepoint of build 4e0750cc with the materializer strategy `MAP`. Deleted rows stayed in the sink. `ADAPTIVE` does the same above its threshold.

**Cause.** Those strategies store an index of each key's rows. The sink sets the unstable fields of new index keys to null, but the restored keys had them.

**Fix.** `StableKeyMaterializer` records the indexed fields in operator state. If the restored state names others or none, it rebuilds the index from the stored rows, in their order.

**Rejected by reading.** Rebuilding a key's index when a retraction misses: a retraction could first match a newer row with equal stable fields.

**Test.** `UnsafeOptionsIT.materializerRetractsRowsRestoredWithKeysOfAllColumns`.

**Cost.** The first resumption rewrites that state, as do subtasks that rescaling adds.
