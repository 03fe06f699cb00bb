# A Spark DataFrame of a view kept the rows of its creation

Status: fixed.

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom:** 310 s after a price changed from 100 to 200, a stream-static join, a new action and a temporary view of an earlier `spark.table("lodestar.default.prices")` returned 100, with no error.
- **Cause:** The view's SQL pinned both tables to one commit. Spark expands a view once, and then loads only its tables again for each query. A pinned name had no lag check.
- **Fix:** The SQL of `NAME` keeps the pinned bases, but has no upper bounds, and reads `NAME_changelog@SEQUENCE@UUID@latest`. The catalog serves the newest commit under that name, with the lag check. Spark loads a name once per query, so both scans see one commit.
  The catalog first verifies that retention and the SQL's timestamp bound omit no change above the pinned bases. Otherwise it serves the pinned commit while that is within the lag bound, and then fails.
- **Rejected:** Only refusing a stale pinned commit, which would end every DataFrame of a written table after five minutes. Following the bases too: two tables do not load atomically, and a base without rows shows no offset.
- **Test:** `EngineResultsIT.dataFrameOfViewFollowsLaterCommits` fails without the fix. `ViewRefreshTest` covers the verification. The original case passes on real processes.
- **Cost:** Each load of the changelog by a view has a lag check. A query of a table whose bases are current opens the changelog files of its last five minutes of writes; it opened none. A DataFrame still fails once its commit is collected.
- **Later:** The jar now [binds the view in the optimizer](../published-cuts.md#spark), which replaced this fix and `ViewRefreshTest`.
- **Limit:** A repeated `collect()` of one DataFrame reuses its plan and asks no catalog, as for any table in Spark.
