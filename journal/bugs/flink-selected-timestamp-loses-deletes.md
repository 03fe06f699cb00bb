# A join that selected a time or a metadata column applied no delete

Status: fixed.

**Found** by an independent tester (a model) of the clients and connectors. All 200 deleted orders stayed in the sink.

**Cause.** Without an upsert key, Flink's materializer finds a retracted row by all columns. A retraction has another time, random number or offset, so it was dropped.

**Fix.** The sink traces those columns, and gives the materializer an equaliser that ignores them (`StableColumnEqualiser`). With another materialize strategy than Flink's default, planning fails.

**Tests.** The last two queries of `UnsafeOptionsIT.queryThatSelectsMetadataOrHasLowerBoundDeletesRow`.

**Cost.** The equaliser is set by reflection. It does not know which user-defined functions are nondeterministic.
