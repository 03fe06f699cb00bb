# An inner lookup join keeps a row whose match was deleted first

Status: fixed. Outcome: refused.

An inner lookup join of updates is refused unless Flink stores its matches. A left join is right, also without chaining. See [plan admission](../flink-plan-admission.md), `UnsafeOptionsIT.innerLookupJoinOfUpdatesIsRefused` and `RetractionIT.unchainedLeftLookupJoinRetractsMatchThatWasDeleted`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the Flink connector. A product is deleted, and then an order that had matched it. The order stays in the sink.

**Cause.** Flink repeats the lookup to retract a row, and drops a retraction without a match.

**Partial fix.** If a retraction enters a lookup join and no record reaches the sink, `UnmatchedRetractions` passes its key directly to the sink's first operator. The buffer stores which keys are in the result, and deletes only those, so a key that never matched keeps another writer's row. This also covers a match that no longer passes a filter.
It needs a sink whose key has the primary key of the input's table, and only projections, filters and synchronous lookup joins, in one operator chain.

**What remains.** Other queries, `lookup.async`, disabled chaining, a statement set that writes the table twice, the plan of `none`, and rows that an earlier release wrote last. An aggregate or materializer needs the match's values, which only keyed state in the join could keep.

A second tester (a model) found that the row also stays if the sink's key widens the input's key (`BIGINT` for `INT`), narrows a `DECIMAL`, or also has a constant or a looked-up column. By reading, `UnmatchedRetractions.installInLookupJoin` needs each key column to copy an input column with the same type root. No fix was tried for these keys. A cast or a constant could be evaluated on the input row, but a looked-up value is gone with its match.

**Other attempts.** Only the first was run; the others were rejected by reading Flink's source.

| Option | Result |
|---|---|
| Flink's materialized lookup | Correct with `TRY_RESOLVE` and `upsert-materialize` = `FORCE`. A connector could only set these for the whole session, where they change every plan and refuse other queries. Flink also omits it if no looked-up value column is used. |
| Remembering deleted matches in the lookup function | It sees the key, but neither the input row nor its kind, so it would also match new rows. |
| Storing each input row's matches, with the row obtained by reflection | The operator has no keyed state, so they would be on the heap without a bound, and rescaling would separate them from their rows. |
| Retracting the last deleted version from the changelog | It would also retract rows that never matched, which corrupts aggregates, and it searches the changelog for each. |
| A retraction padded with nulls | Wrong before a filter or an aggregate. |
| Refusing the query | The lookup does not know whether its input has retractions, and the same join on a table without deletes is correct. |

**Tests.** `RetractionIT.lookupJoinRetractsMatchThatWasDeleted`, and the tests `lookupJoinDeletes*` of `UnsafeOptionsIT`, failed without the fix. `RetractionIT.unchainedLookupJoinRetractsMatchThatWasDeleted` and `lookupJoinWithLookedUpSinkKeyRetractsMatchThatWasDeleted` are the expected failures, and `lookupJoinWithMaterializedSinkRetractsMatchThatWasDeleted` tests the workaround.

The reproduction passes on real processes.

**Cost.** Such a job stores a flag for each key of its result, and writes it with each change. The join's function is wrapped by reflection.
