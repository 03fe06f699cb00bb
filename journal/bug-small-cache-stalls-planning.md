# A plan reads each index again for each bucket if the indexes exceed the cache

Status: open.

- **Found by** the scale test of [compaction](compaction.md).
- **Symptom:** With a cache of 64 MiB, planning one day of a busy table of 50,000 buckets had not ended after about 25 minutes. The cache is now 1/32 of the heap, so small heaps keep the fault.
- **Cause:** A plan visits the segments' indexes in turn for each bucket, so each is evicted before its next use.
- **Possible fix:** Planning by segment would read each index once per response, of which that day needs about 250. That is untried.
- **Test:** `PlannerTest.planReadsNoIndexAgainIfTheIndexesExceedTheCache` is expected to fail. It counts the requests for four buckets with a cache of 4 KiB.
