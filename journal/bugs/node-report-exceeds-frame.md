# The report of a node that leads nearly all of 500,000 buckets exceeds a frame

Status: fixed.

- **Found by** a developer (a model), in the search of [size limits](../size-limits.md).
- **Symptom:** The report of 500,000 leaders with large ids and terms has 43 MB, and a frame holds 32 MiB. By reading, `node.getReport`, which the cluster's status uses, then fails for that node. No cluster of that size was run.
- **Cause:** Heartbeats send the leaders in pages, but this call has one response.
- **Fix:** The call returns pages of 100,000 leaders, in the order of their ids.
- **Test:** `MetadataSizeTest.reportOfNodeThatLeadsAllBucketsArrivesInPagesThatFitIntoFrame`.
- **Cost:** The request has a cursor, and the node collects its report for each page.
