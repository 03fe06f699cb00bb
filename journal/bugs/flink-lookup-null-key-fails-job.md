# A null lookup key failed a Flink lookup join on every restart

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. An inner lookup join used a nullable column that is part of the sink's key. After a row with a null in it was updated, the job failed with "key column 'sku' cannot be null".

**Cause.** A regression of the [retractions without a match](lookup-keeps-deleted-match.md), never released. `UnmatchedRetractions` emitted the key of a row that had never reached the sink, and the key selector could not encode it. A malformed UUID had the same effect.

**Fix.** It skips each key that the sink's table cannot encode, because no row can have it.

**Test.** Both cases of `UnsafeOptionsIT.lookupJoinIgnoresUnmatchedRetractionWithInvalidKey` failed without the fix.

**Cost.** The key of a retraction without a match is encoded once more.
