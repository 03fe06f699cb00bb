# Cancelling a query stopped the model-based test's task manager

**Symptom.** Once, on a loaded machine, `RandomTablesIT` failed after 8 minutes. One job lost its slots, and a later one
got `NoResourceAvailableException`. Neither failure named a reason.

**Cause.** The fault is Flink 2.3's own. Its collect sink, which returns a `SELECT`'s rows, throws a `NullPointerException` from `close` if the task is cancelled before the sink was opened.
Flink treats every exception from the cleanup of a cancelled task as fatal, and stops the task manager. A MiniCluster starts no other, and its resource manager fails requests for slots only five minutes after its start.
The test cancelled a changelog query as soon as it had the expected records, so at once if it expected none.

The failed run's log was not available. The cause was found by cancelling queries 0 to 150 ms after their submission, in eight threads: the task manager stopped before the 61st job,
with that exception in its log.

**Wrong guesses.** A leak: the heap holds under 100 MB after each collection. A task that ignores its cancellation for 180 s: all 43 cancelled tasks of a run ended.

**Fix.** The test waits until all tasks of an unbounded query run before it reads or cancels. The same load then ran for 40 s without a fatal error. No other test cancels a collecting query on a shared cluster.
`MonitoredMiniCluster`, which all tests with a session cluster use, fails the test with a task manager's fatal error as the cause, and cancels the waiting jobs.

**The connector.** `CancellationIT` cancels jobs with the source, both kinds of lookup and the sink while they deploy, initialize and run. None of them throws from `close`.
