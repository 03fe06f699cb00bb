# The status showed unknown figures as facts

Status: fixed.

**Found by.** A review (by a model) of the status page.

**Symptom.** A node that restarted without a majority showed at most 200 rows for 600, and a history lag of 0 s for 25 s. After all nodes restarted in a blob outage, the status was briefly healthy.

**Cause.** A replica without a leader reported what it had applied, and its tiered offset before it had read one. The blob store counted as readable for the first 20 s.

**Fix.** Only a leader reports rows, the hot log and a lag of zero. Any other lag needs a tiered offset from history, or a change of the current leader. The health reads the age of changes from before a restart without waiting for a scrape. Nodes test the blob store at their start, and the status is degraded until one has succeeded.

**Tests.** `HealthScenarioTest.restartDuringBlobOutageIsNeverHealthy` failed before the fix. `StatusPageIT.includesLeaderlessBucketsInHistoryLag` repeats the restart on processes.

**Cost.** `lodestar_history_lag_seconds` can be NaN.

**An intermittent test.** That process test once failed in CI, because it expected a lower bound of the lag after a kill. A replica stores its commit index only with a vote, a configuration or 64 KiB of entries. The test relied on an election between the kills of the two peers; without one, the restarted node cannot know that a change was committed, and "unknown" is right. With the second peer paused first, the test failed in both of its cases. It now stops the node gracefully once, which flushes the index, and then makes the same assertions after the kill. That form passes with and without the pause.
