# One memory budget per node

## Problem

Ten limits were each a fraction of the heap, and together more than all of it. Others were per bucket, so their sum had no bound. At `70f79dc`,
`LargeRowsIT` with 700 rows of 1 MB on 300 buckets killed a node of 512 MiB during its inserts. The heap dump had no single cause: 132 MB of row cache,
44 MB of entries that followers had read back per bucket, 36 MB of WAL cache, 31 MB of tiering buffer, 27 MB of WAL buffers, and only 13 MB of the
per-bucket entry buffers that were the first suspect. Block indexes were outside every limit.

## The budget

| Option | Verdict |
|---|---|
| Fixed shares | Rejected on paper. A 10 TB node needs half of its budget for block indexes and filters, and a node whose rows fit in memory 2%. |
| One counter, with callbacks that evict | Rejected on paper. It costs an atomic operation per write, and a shard cannot evict another shard's rows. |
| Pools with a reservation and a maximum, in priority order | Chosen (`5797287`, `d6c2e0f`). An owner changes its own account with plain stores. Limits are recomputed when a large owner reports, and once a second. |

The first version reserved each request pool's maximum. With all pools that would have made the row cache of an 8 GiB heap about 14% smaller than before (computed),
for memory that is nearly always empty. They now reserve little, and a burst borrows the collector's headroom until the caches have evicted. The row cache's
capacity follows a falling limit only as it frees memory, because a cache above its capacity evicts live rows and its buckets stop being resident.

`index.memory` stays as an upper limit, since fault tests need a tiny index beside ordinary caches.

## What had no bound

The audit found all but the last; those fixes were made together, so their single gains are not measured. With them, the test still failed while a stalled reader caught up.

| Holder | Old bound | Now |
|---|---|---|
| Unapplied changes | 4 MiB per bucket, and a write of 20 B can change a row of 1 MB | Leaders wait for a pool |
| Rows loaded for writes | 256 per bucket | A pool. One loader may exceed it, or batches of large rows would evict each other's rows for ever. |
| WAL reads for applying and for followers | One per bucket and follower | A queue by bytes, which skips reads that are no longer needed |
| Unsynced entries | 64 MiB per shard, held two or three times | A pool |
| Index reads | 96 per shard, and any number of results | Reads of blocks above 32 KiB queue by bytes |
| Scans of a bucket key | Each copied its unflushed rows | They pin them, and queue |
| The last row of each bucket's readers; buffers of entries, finished merges and connections | Their largest size | Released |
| WAL entry locations; sessions | The WAL's size; a count per bucket | Counted once a second |
| Stream catch-up | One entry of each of 64 buckets: 160 MB in the second dump | Buckets with large entries take turns |

`LargeRowsIT` later ran a heap of 256 MiB out of memory in every run. Two dumps showed 46 MB of rows that a base task sorted by bucket, and 39 MB of
changes that a compaction did. That buffer was 64 MiB on any heap, and is now at most 1/32 of it. That alone did not pass the test, and a third dump had no
single cause: the budget's floor of half the heap overrode the 128 MiB for what does not grow. The floor is now a quarter, which changes only heaps below 512 MiB.

Still outside the budget: that buffer, the open files of tiering and compaction, one block per input of a merge, the index and filter of a run that is being written,
and a snapshot's copy of its bucket's unflushed rows.

## Index memory

Run files are unchanged. Reads per miss are from `IndexMemoryBenchmark`: 30 million keys, and 0.75 B of heap per key.

| Option | Result |
|---|---|
| Block index as stored | 16 B per block: 0.22 B per key with 16 KiB blocks, which is 39% of the budget (computed) |
| 16-bit key offsets and lengths, in pages of 256 blocks | Chosen: 0.064 B per key. A key that equals an offset may need the next block too; a base alone costs 1.000 reads. |
| Keep every n-th entry when memory is short | Rejected on paper: blocks have no header, so their checksums could not be found. |
| Read missing pages from the file | Chosen. Keys and ends are separate sections, so a page costs two reads. Its checksum is computed when the run opens. |
| Evict whole filters | Each costs a read per miss. |
| Fold filters, the cheapest first | Chosen. Half the memory costs about 0.1 reads (computed). |

The first measurement, with the constants of `d6c2e0f`, missed the target of 1.5: 1.39 with bases alone, and 1.82 before the first merge into a base. Both were wrong guesses.

| Guess | What happened | Change | Its part |
|---|---|---|---|
| Choose the block length that fills 3/4 of the pool | Early runs keep their short blocks, so later ones lost their pages | Aim at 30% | 1.39 to 1.00 with bases alone |
| 30% of the budget holds the newer runs' filters | A tier has up to seven large runs, whose false positives add up | Up to 50%, of which bases get half | The rise over a cycle fell from 0.43 to 0.23, helped by the smaller block indexes |

The result is 1.08 on average and 1.23 at most. All six buckets were loaded at once, so their newer runs peak together, which is worse than on a node that has run for long.
