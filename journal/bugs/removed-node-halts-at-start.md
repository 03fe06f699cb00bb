# A removed node halted at its next start

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** A node was stopped and removed, and a table was dropped. At its next start it exited with 70 after a `NullPointerException`, instead of with 0. No data was affected.
- **Cause:** `Node` does not publish metadata in which it has left, so the shards kept their buckets. While the process was exiting, `Member` still reported that metadata to them as current, and it had no placement for those buckets.
- **Fix:** A node that has left does not report its metadata as current.
- **Test:** `RemovedNodeTest` failed without the fix. The simulator had missed the bug because it ended a removed node at once. The tester's script passes.
- **Cost:** None.
