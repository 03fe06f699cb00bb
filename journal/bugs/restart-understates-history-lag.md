# The status page showed a lower bound of the history lag as exact

Status: fixed.

- **Found by** a reviewer (a model), by reading.
- **Symptom:** A node that restarted while the majority was down showed the time since its restart as the history lag of a table with one bucket.
- **Cause:** Without a verified time, the node cannot date an earlier leader's change, and counts from when it applied it. The page wrote "at least" only if another bucket's lag was unknown.
- **Fix:** A bucket's sample says whether its lag is a lower bound. The page then writes "at least" and leaves a gap in the plot. The metric and the health keep using the bound, so that they still raise their alarm.
- **Test:** `StatusPageIT.includesLeaderlessBucketsInHistoryLag` fails with one bucket without the fix.
- **Cost:** The JSON of a sample has the new field `historyLagLowerBound`, which older nodes ignore and do not send. A replica without a verified time writes "at least" also for a change that it received at once.
