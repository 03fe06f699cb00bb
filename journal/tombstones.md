# Scans that skip tombstones

**Problem.** After 1.5 million deletes under one bucket key, a page of its five rows was 65 times slower, for good. Unflushed tombstones were sorted again for each page, and nothing flushes an idle shard.
Flushed ones start no merge while they are a small share of the bucket.

| Option | Why or why not |
|---|---|
| Merge when tombstones exceed a share of a run | It misses a dense range in a large bucket, and rewrites buckets that nobody scans. |
| Flush idle shards on a timer | It leaves the flushed tombstones. |
| End a page after some number of tombstones | The client then needs as many round trips, so the total stays. It would bound one request's time, and is not built. |
| **Count what scans skip, and flush and merge when that equals their cost** | Chosen. It is the ski-rental rule: never more than twice the work of the better choice, and none without scans. |

The cost is counted in rows: those of the bucket, the shard's unflushed ones, and a minimum of 100,000 for the fsyncs. A queue that deletes its rows all the time therefore cannot make its shard flush continuously.
In a bucket of 250 million rows, the 1.5 million tombstones go after about 170 scans (computed).

In one run on a busy machine, the first 21 reads of that page had a median of 50 ms over HTTP, against 5 ms for a bucket key without deletes. Reads after the merge were not timed.
