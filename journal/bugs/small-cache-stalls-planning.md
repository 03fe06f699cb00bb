# A plan reads each index again for each bucket if the indexes exceed the cache

Status: fixed.

- **Found by** the scale test of [compaction](../compaction.md).
- **Symptom:** With a cache of 64 MiB, planning one day of a busy table of 50,000 buckets had not ended after about 25 minutes. The cache is now 1/32 of the heap, so small heaps keep the fault.
- **Cause:** A plan visits the segments' indexes in turn for each bucket, so each is evicted before its next use.
- **Fix:** `EntrySearch` visits the segments once for up to 1,024 buckets of a response.
- **Test:** `PlannerTest.planReadsNoIndexAgainIfTheIndexesExceedTheCache` was an expected failure. The scale test was not repeated.
- **Cost:** 8 KiB per visited segment during a plan. With too small a cache, each of that day's 250 responses still reads the indexes.
