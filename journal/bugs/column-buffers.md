# Large values in many columns exhausted the heap

Status: fixed.

**Found by** an independent tester (a model) of the limits. 300 upserts each put 1 MB into another column. Two of three nodes with 512 MiB then ran out of memory in tiering, also after a restart.

**Cause.** Pages and row groups are small, but each column's buffers kept their greatest capacity, so a writer held the sum of all columns' peaks. Reading found more memory that grew with the columns:

| Where | Up to | Now |
|---|---|---|
| Page buffers of writers and readers | 2 MiB per field | All columns together keep 4 MiB after a page (`RetentionLimit`) |
| Buffers of finished pages | 16 MiB per field | 16 MiB in all; 2 MiB in the tiering buffer's encoders |
| The reader's row buffer, sized by each column's longest cell in its last page that had a value | 1 MiB per field | A page without values counts as empty |
| Decoded values of a sparse column, 8 bytes per row | 64 MiB | 8 bytes per value; a row finds its value by its rank in the null bitmap |
| Dictionaries and their hash tables | Over 100 MiB | 4 MiB of entries in all |
| Cached encoders | Four per shard | One per 256 MiB of heap, for the whole node |

**Test.** `WideTableTest.memoryIsNotTheSumOfEachColumnsPeak` writes, copies and reads large values, sparse rows and full dictionaries with a heap of 128 MiB. Each of the three runs out of memory without the fix.

**Rerun.** The reproduction passes.

**Cost.** Buffers beyond the retained capacity are allocated again for each page. Reading a cell of a column with nulls takes a population count. Tables with more than 64 string columns fall back from dictionaries sooner.
Speed was not measured. A reader of an older file still holds that file's larger dictionaries.
