# A caught-up Spark stream of a quiet table failed after a compaction

Status: fixed.

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom:** One `history.plan-lifetime` after a compaction, a stream that had read every change failed on a missing manifest, and could not resume.
- **Cause:** A stream skips snapshots that are no append, so its offset stays at the last append, whose manifests it opens at each trigger. The compaction superseded that snapshot, so the catalog stopped listing it and collection deleted its manifests.
- **Fix:** The last append and the snapshots after it stay listed, also beyond 64 commits, and collection keeps their manifests. Their data files are collected, so a stream that has not read them fails and skips nothing.
- **Rejected:** An empty append after each other snapshot. It moves only the offset of a running stream, and by its code Iceberg's asynchronous planner waits forever for a file of such a batch. An empty manifest list for the old append would let a stream that is behind skip its changes.
- **Test:** `IdleStreamTest` fails without the fix. The original case passes on real processes.
- **Cost:** The manifests of up to 64 commits outlive their plan lifetime. A stream that is behind them reports a missing data file instead of `older commits are not listed`. A stream whose manifests an earlier build has collected has to start again.
