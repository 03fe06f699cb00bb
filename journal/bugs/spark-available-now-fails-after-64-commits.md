# A Spark stream with `Trigger.AvailableNow` fails 64 commits after its first run

Status: ended by [the Spark jar](../spark-jar.md), which replaces the fixes and tests below where they concern Spark.

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom:** Repeated runs with one checkpoint fail with `Cannot load current offset` or `older commits are not listed`, although the checkpoint is ten commits old. No change is returned wrongly.
- **Cause:** In Iceberg 1.12, `SparkMicroBatchStream.prepareForTriggerAvailableNow` walks from the checkpoint's initial offset, not from its last one, and opens the manifests of every append since. The catalog lists 64 commits. By that code, any Iceberg table fails in this way once that snapshot expires.
- **Why the catalog cannot fix it:** Its requests do not name the initial snapshot, which can be any commit, so it would have to list all commits forever: up to 17,000 a day. Listing them as empty appends would also make a stream that is really behind skip their changes. The asynchronous planner starts from the same offset.
- **Failed attempt:** Overwriting the initial offset, `sources/0/offsets/0`, with the last committed one before each run, as a wrapper in the Python package could. On real processes, a run after 80 commits then returned exactly its 40 new changes, also after a failed run. But a run without new changes failed with a `NullPointerException` in `prepareForTriggerAvailableNow`, which needs a change after the initial offset.
- **Second attempt, rejected:** The same, with position 0 of the last committed snapshot, so that a change always follows the initial offset. On real processes, it returned exactly the new changes after 80 commits, after a failed batch, without new changes and with a rate limit. It also recovered a checkpoint that had failed, and a stream that was really behind still failed.
  But Spark also starts batch 0 at that offset. After a checkpoint's `offsets` and `commits` were deleted to replay the stream, it returned 1 of 20 changes with no error; without the overwrite, it returned all 20. So the wrapper would replace an error with a silent omission, and help only PySpark. The fix belongs in Iceberg's Spark source.
- **Workaround:** `Trigger.Once`, or the default trigger with `processAllAvailable`.
- **Test:** `EngineResultsIT.availableNowStreamResumesFromRecentCheckpoint` is the expected failure.
