# A selected offset or timestamp can be that of an earlier change

Status: open.

**Found** by seed 101 of the random Flink comparison, whose timing is not seeded. A join selected the offset, and a key ended with 456 instead of 515.

**Cause.** A join or union can reorder a key's versions, and Flink's materializer then finds the retracted one by its values. Its [equaliser](bug-flink-selected-timestamp-loses-deletes.md) ignores the metadata, so it can remove the newer of two versions that differ in nothing else. The other columns stay right.

**Other attempts.** Matching only rows with a lower offset than the retraction was rejected by reading: with three versions in flight, it leaves a row that no retraction matches, so a deleted key would stay.
Removing the version with the least offset would be right. That needs another operator in place of the materializer, and was not tried for lack of time.

**Test.** `SinkRecoveryIT.reorderedChangesLeaveTheNewestOffset` is expected to fail.
