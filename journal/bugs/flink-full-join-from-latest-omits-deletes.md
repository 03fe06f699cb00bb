# A full join from `latest` omitted deletes

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes, as a regression of 25a91908. An older row was deleted, and stayed in the sink.

**Cause.** A full join counts the matches of both inputs, so the source omitted the retractions of rows that the job had never seen.

**Fix.** Before a full join, the source inserts such a row and then retracts it. The counts stay right, and the retraction also passes Flink's materializer.

**Test.** `UnsafeOptionsIT.fullJoinFromLatestDeletesOlderRow`.

**Cost.** One more record at the first change of an older row. A sink without the buffering `checkpoints` can write that old row before the change.
