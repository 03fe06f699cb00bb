# A bounded job ignored the retractions in an earlier release's savepoint

Status: fixed.

**Found** by a review of the [final result's buffer](flink-bounded-job-deletes-existing-rows.md), as a regression that was never released.

**Cause.** That buffer replaces the one that holds retractions, and did not read its state. The earlier job had written the retracted rows already.

**Fix.** `FinalResultBuffer` deletes those keys at the end of the input, unless they are in the final result.

**Test.** `SinkRecoveryIT.boundedJobAppliesRetractionsThatEarlierReleaseHeld`.

**Cost.** One more state access per key.
