# Each replica kept its own copies of a wide schema

Status: fixed.

**Found by** an independent tester (a model) of the limits. With 512 MiB, a table of 1,000 columns and 4,000 buckets stopped answering after a few thousand small writes. The heap held three million `Column`s.

**Cause.** A bucket logs its columns, so that a replica with older metadata can decode its rows and a forced recovery can restore them. Each replica parsed a private list. It also kept the text, up to 140 kB,
in its flushed state and at the start of its log, both of which stay in the heap. A table's admission assumes 64 KiB per replica.

**Fix.**

- All replicas in a process share the parsed list.
- The table's definition records `initialColumnCount`, and buckets log and store only the columns after those: no metadata that has the table can lack the initial ones.
- That leaves added columns, and all columns of an older table. The WAL and the index keep stored states as `DeduplicatedBytes`, whose chunks are cut by content and shared. This also holds during a start and a flush.

**Rejected.** Referring to the node's current metadata is unsafe, because a forced recovery can remove columns from it while a bucket has their values. One durable copy per shard would need its own deletion and recovery from damage.
For a while, admission counted the copies and refused further columns; that did not help a table that was already too wide, and is removed.

**Tests.** `WideTableScenarioTest.replicaStoresNoColumnThatTheTableWasCreatedWith` and `replicasShareOneCopyOfManyAddedColumns` fail without the fix, the second with 67 kB per replica. It replaces an expected failure that measured the stored length, which has not changed. The shared list has no test of its own.

**Rerun.** The reproduction passes, and so do [the combined maxima](../size-limits-of-history.md). A table of the previous build with 1,000 names of 116 characters and 4,000 buckets exhausted 512 MiB after the upgrade, and again at the restart. With the shared states it passes, with 26 MB of byte arrays after a restart.

**Cost.** One more field in the metadata, on which the meaning of a schema record depends. A state of 4 KiB or more is hashed and copied whenever it is stored; speed was not measured. On disk, each replica still has its own copies.
