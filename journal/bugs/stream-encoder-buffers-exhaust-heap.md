# One stream of a wide table with large values exhausted the heap

Status: fixed.

**Found by** an independent tester (a model) of the core. A table had 900 `BYTES` columns and one live stream, and each upsert put 200 kB into a random column. Two of three nodes with 512 MiB ran out of memory within 45 s.

**Cause.** `BlockEncoder` limited each column's idle buffers to 256 KiB, but not their sum, and a shard keeps up to 8 idle encoders. The [same mistake](column-buffers.md) had been fixed only for Parquet.

**Fix.** After each block, the buffers of all columns together keep 2 MiB. Likewise, each link to a peer kept a frame buffer of up to 1 MiB; a shard's links now keep 8 MiB together.

A client's `BlockCursor` does not have the mistake: it decodes all columns into one buffer, which holds one block or at most 4 MiB.

**Test.** `ChangeBlockTest.idleEncoderRetainsNeitherItsInputNorThePeakOfEachColumn` measures 46 MB without the fix. The tester's reproduction passes. The limit of the links has no test.

**Cost.** Buffers beyond these limits are allocated again for each block or frame. Speed was not measured.
