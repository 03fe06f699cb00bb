# Two mirrored statements got one branch id

Status: fixed.

**Found** by an independent tester (a model) of the connectors. Two statements of a shared writer differed only in the order of a join's inputs. Of 500 rows that moved between them, up to 309 were deleted.

**Cause.** A regression of the [branch ids](flink-union-rows-still-deletes-moved-row.md), never released. The hash sorted the operators' descriptions, which discards the edges. So one statement's retraction removed the other's row.

**Fix.** An operator's hash covers the hashes of its inputs, in their order.

**Test.** `UnsafeOptionsIT.mirroredStatementsOfSharedWriterKeepEachOthersRows` failed without the fix.

**Cost.** None.
