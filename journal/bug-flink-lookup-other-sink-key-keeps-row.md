# A plain lookup join keeps a deleted match's row for some sink keys

Status: open.

**Found** by an independent tester (a model) of the Flink fixes. A product is deleted, and then its order. The joined row stays, with no error, if the sink's key widens the input's key (`BIGINT` for `INT`), narrows a `DECIMAL`, or also has a constant or a looked-up column. With the input's unchanged key, it is deleted. This is a gap in the partial fix of [lookup-keeps-deleted-match](bug-lookup-keeps-deleted-match.md), not a regression.

**Cause** (by reading). `UnmatchedRetractions.installInLookupJoin` builds the sink's key from the join's input row. It installs nothing unless each key column copies an input column with the same type root.

**Attempts.** None was run. A cast or a constant could be evaluated on the input row. A looked-up column's value is gone with the match, so the buffer would need an index from the input's key to the sink's key.

**Test.** `RetractionIT.lookupJoinWithLookedUpSinkKeyRetractsMatchThatWasDeleted` is the expected failure, for a looked-up key column. `lookupJoinRetractsMatchThatWasDeleted` runs the same query with the input's key.
