# A stop with a savepoint reported a loss that had not happened

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. While a server was paused, a stop failed its job with "may have lost rows that this job wrote", which advises a rerun into an empty table.

**Cause.** The writer's close aborted the periodic loss check with "the client is closed". That error has the code `FAILED_PRECONDITION`, by which `WrittenOffsets` recognizes a loss.

**Fix.** A check that fails after the client's close has no result, like one whose leader does not answer. A job that resumes the savepoint verifies its offsets.

**Test.** `WrittenOffsetsIT`.

**Cost.** None.
