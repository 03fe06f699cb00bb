# Each replica kept its own copies of a wide schema

Status: open, for tables that an earlier release created or that became wide through added columns. It is fixed for all others.

**Found by** an independent tester (a model) of the limits. With 512 MiB, a table of 1,000 columns and 4,000 buckets stopped answering after a few thousand small writes. The heap held three million `Column`s.

**Cause.** A bucket logs its columns, so that a replica with older metadata can decode its rows and a forced recovery can restore them. Each replica parsed a private list. It also keeps the text, up to 140 kB,
in its flushed state and at the start of its log, both of which stay in the heap. A table's admission assumes 64 KiB per replica.

**Fix.** All replicas in a process share the parsed list. The table's definition records `initialColumnCount`, and buckets log and store only the columns after those: no metadata that has the table can lack the initial ones.

**What remains.** A replica holds two copies of the text of the added columns, and of all columns of an older table, whose initial count is unknown. They exceed its 64 KiB from about 32 kB of definitions.
Referring to the node's current metadata instead is unsafe, because a forced recovery can remove columns from it while a bucket has their values. A full fix needs one durable copy per shard, with its own deletion
and its own recovery from damage. That was not built.

**Guard.** Admission counts a replica once more per 32 KiB of such text, and refuses a column or a table that would exceed a node's heap (`addedColumnsWhoseCopiesExceedTheHeapAreRefused`). That does not help a table that is already too wide.

**Tests.** `WideTableScenarioTest.replicaStoresNoColumnThatTheTableWasCreatedWith` fails without the fix. `replicaStoresNoCopyOfManyAddedColumns` is the expected failure. The shared list has no test of its own.

**Rerun.** The reproduction passes with the shared list alone, which is all that an older table gets. With both changes, so do [the combined maxima](size-limits-of-history.md).

**Cost.** One more field in the metadata, on which the meaning of a schema record depends.
