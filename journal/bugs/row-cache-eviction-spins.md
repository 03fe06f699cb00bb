# An idle shard evicted from its row cache without end

Status: fixed.

**Found** by an independent tester (a model) of the storage. With rows of 720 kB, a shard's thread stayed fully busy after the cache's limit had fallen.

**Cause.** Two rows filled two thirds of a chunk. The live bytes fitted the limit, so eviction moved every row, and the chunks never did. Each second started one more chain of steps.

**Fix.** After one full pass above the limit, eviction drops rows. A shard has at most one chain.

**Tests.** `IndexMemoryTest.evictsRowsThatFitTheLimitWhileTheirChunksExceedIt` never becomes idle without the fix. The reproduction passes, with the thread 1% busy.

**Cost.** None is known.
