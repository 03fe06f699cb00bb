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

## Details in release 0.4.0

### All load limits, and their tests

| What | Limit | Above it |
|---|---|---|
| Client connections of a node | `max-connections`: one per 64 KiB of heap, at most 20,000. A client opens one for its writes and lookups. | Refused |
| Sessions of a bucket | 100,000: one per writing client, until idle for `session.timeout` | New sessions are refused |
| Flink sinks of a bucket | 256, with 32,768 subtasks in all | The least recently used is [evicted](../docs/reference/flink.md#fencing) |
| Unconfirmed results of a bucket | 16 MiB or an eighth of its shard's `wal.max-size`, at about 16 B each, and 112 B and three times its message for a rejection | A session may have a 16th of its confirmed writes in progress, and at least 32. From 32 MiB, it may have only 32. From 48 MiB, rejections omit their reason. |
| [Idempotency keys](../docs/guides/idempotency.md) of a node | Half of `wal.max-size`, at about 26 B a key on each replica: 1.3 billion by default. A rejected write also counts with its message, of at most 512 characters. | The oldest are forgotten early; no key is refused |
| Creation time of an idempotency key | At most a minute ahead of the cluster time | The write is refused |
| Unanswered writes of a node; unanswered lookups | 4% of the memory budget, at most 192 MiB, and at least 12 MiB per shard; 2%, 96 MiB and 2 MiB | They wait at the client, for [credit](../docs/concepts/architecture.md#admission) |
| The same for one bucket | A quarter of its shard's part, and what is already granted | Only that bucket's requests wait |
| Rows that wait on a network thread for the proof of leadership | 8 MiB, and 1 MiB for one connection | The shards answer further lookups |
| Sessions of a node | 25% of the [memory budget](../docs/reference/metrics.md#memory-pools), at 256 B each and their results | Buckets with more than an equal share refuse new sessions, and treat results as above |
| Entries in the WAL of a node | 25% of the memory budget, at 32 to 128 B each | Writes are refused until tiering has caught up |
| Partly received frames of all clients | 8% of the memory budget, from 8 MiB to 1 GiB | Further large frames wait; a sender that holds its share for 5 s is disconnected |
| Unsent responses to one client | 2 MiB | Its requests wait. After 1 s its lookups are refused, which frees their credit, and the client repeats them. |
| Unsent responses to all clients | 25% of the memory budget, from 16 MiB to 1 GiB, in direct memory | Clients more than 64 KiB behind wait; at four times that, they are disconnected |
| Calls in progress on an endpoint | 16,384 | Refused as unavailable |
| HTTP connections | One per MiB of heap, from 256 to 4,096 | The one that has waited longest for its client is closed |
| HTTP requests in progress | 7/8 of the connections; 31/32 for the status page, `/metrics` and `/ready` | Status 503, except for `/health`. From half of the connections on, a waiting write or lookup whose client has closed its side of the connection gets no response. |
| HTTP request line; headers; path segments or parameters | 384 KiB; 64 KiB; 100 | Status 400 |
| Memory for long HTTP request lines and headers | 96 KiB per allowed connection, in total; a URL takes about seven times its length, and the first 32 KiB of a connection are free | Status 503 from half of it. Above it, the one of these connections that has waited longest for its client is closed. |
| Folded header lines of an HTTP request | 100 | Disconnected |
| HTTP scans and streams | One per 192 MiB of heap, from 2 to 256 | Status 503 |
| Duration of a followed HTTP stream | `http.stream-duration`, 15 minutes | Disconnected after a position line |
| HTTP streams that read history | 25% of the memory budget, at 80 MiB each; at least one | They take turns of 2 s |
| HTTP listings of tables; of named readers | 2 each, while they are collected | Status 503 after 20 s |
| Unread responses to HTTP `GET` above 64 KiB, except scans and streams | 32 KiB per allowed connection, in total; at least one response | Status 503 |
| HTTP request bodies; lookup results | Each 1% of the memory budget, from 8 to 128 MiB; the first 4 KiB of a request are free | Status 503, for a body after 5 s |
| Chunked HTTP bodies that are still arriving, and are past 4 KiB | One per 8 MiB of that limit | Status 503 after 5 s |
| Time to send an HTTP request's head, or its body; time without reading the response, once the socket buffers are full | 60 s | Disconnected |
| On Linux, time for which the client of a followed HTTP stream acknowledges no packet | 60 s; up to four minutes if its TCP receive window was closed | Disconnected |
| On Linux, time for which the client of a followed HTTP stream keeps its TCP receive window closed, as it does if it reads a backlog at under about 4 KB/s | 60 s, while the node is at its limit of scans and streams | Disconnected |
| WAL of a node | `wal.max-size` | Writes are refused |
| Incomplete requests of a Java client | `bufferBytes` (64 MiB); three quarters of it for one bucket | The submitting thread waits |

`SmallHeapIT` runs 100 clients with the largest batches, 100 that stop reading the largest rows, and too many connections,
sessions, replicas and large HTTP requests, against a node with a 512 MiB heap. `MemoryBudgetIT` opens 3,000 connections to a node with 256 MiB, and fills its pools of sessions and WAL entries.

`LargeRowsIT` takes incompressible rows through three nodes: live and stalled stream readers, lookups, small updates of all rows while a node is paused,
tiering, compaction, HTTP scans, a restart and a rebuild. With `-DlargeRows.fullSize=true`, each node has a 512 MiB heap, for 700 rows of 1 MB on 300 buckets and then 3,500 rows of 200 kB on 2,048.
