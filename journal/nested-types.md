# Arrays, maps and rows

## Problem

An order's line items had to be a string. No write checked them, and every query parsed them. `ARRAY`, `MAP` and `ROW` must be real nested columns in Parquet and Iceberg, and cost other tables nothing.

All figures are from six cores of a busy machine, with a load average of 50 to 150. The example is `ARRAY<ROW<sku STRING, quantity INT, price DECIMAL(10,2)>>`, with 1 to 15 items and skewed SKUs: 205 bytes for each cell.

## One canonical cell

A nested value is a sized cell, like a string. The log, the index, stream blocks, undo sections, transactions and audits did not change. Parquet stores only the scalars, so a cell that is read from history has the bytes of the index only if each value has one encoding. Map keys are therefore sorted, unused bits are zero, and the server refuses any other cell.

Floats, bytes and JSON cannot be map keys, because their equality differs between cells, Java objects and text. Types do not evolve inside a column: a new field of a `ROW` would need a version in each cell.

## parquet-column or the project's codec

The comparison came before any code for levels. parquet-column 1.17.1 got its best case: a loop specialized for the example that calls `ColumnWriter` and `ColumnReader` directly, without statistics, and with the same Zstandard settings. Both sides must return the original cells. The table has thread CPU ns for each row, as the median of 21 alternating rounds. Each figure is one process.

| Codec | Write | Read | Bytes |
|---|---|---|---|
| parquet-column | 4,805; 1,613 | 2,376; 900 | 36.4 |
| Own codec, the same scalars as flat columns, without levels or cells (a lower bound) | 743; 497 | 339; 228 | 37.8 |
| parquet-column, second series | 2,669; 4,943; 2,061 | 1,214; 2,005; 883 | 36.4 |
| Own codec with levels, for any type (chosen) | 745; 1,028; 701 | 587; 800; 536 | 40.3 |

The own codec writes 2.9 to 4.8 times as fast, and reads 1.6 to 2.5 times as fast. Its files are 11% larger: it has dictionaries only for up to 1,024 strings, and packs levels as one run. The library would also have added 4.3 MB to the client, and a second way to read and join pages.

A leaf is a column chunk like any other, so footers, checksums, prefetching and page copies work unchanged. A page header of version 1 counts levels and not rows. All columns share page boundaries, so a reader takes the page's index from `_offset`. Version 2 headers count rows, but leave the levels uncompressed.

### Other tables

The code before and after ran in one process, in 41 alternating rounds on the flat rows of `InventoryGenerator`, and wrote identical files. These are the median ratios of CPU time, new to old, of each process.

| Version | Write | Read |
|---|---|---|
| A hash lookup for each field and batch | 0.91 three times, then 0.99 to 1.01 | 0.97, and 1.03 to 1.10 six times |
| An array, and the page check before the call (kept) | 0.98 to 1.01 | 0.94 to 1.00 |

Equal code differed by up to 2%. Row validation gave 0.43 to 1.14, with a median of 0.98, and equal code 0.92 to 0.95. That is too noisy to show a small change.

## A null takes one bit, and expands

The first limit was 1,048,576 scalars for each value, which bounds Parquet's levels. It missed Java objects and JSON. An independent check wrote 5,000 empty rows of 200 fields: a cell of 130 kB, which became 50 MB of maps and 32 MB of JSON. Twenty-four HTTP lookups ended a node with 512 MiB, because all budgets count stored bytes.

- A value that is read keeps its cell, and decodes one level only when it is used as a list or a map. JSON is written from the cell, and parsed into one. The existing budgets are then right again.
- The limits are 262,144 scalars and 4 MiB of field names, so the JSON of one value is about as large as that of a worst flat row.
- The Kafka gateway can stop inside a block. A row can still have many such columns, so it refuses a change above 32 MiB of JSON.

Omitting null fields from JSON would have bounded less, and surprised readers.

## DuckDB

Its driver lets a table function return only scalars. Nested values therefore enter as JSON, which `from_json_strict` converts. For 200,000 rows of eight items that took 0.21 s, a cast from `JSON` 0.28 s, and a cast from DuckDB's own text 0.77 s. Its parser lacks the earliest dates and timestamps, which the command refuses.

The way back was the worst gap. The driver builds several objects for each struct through JNI, for 2,048 rows at a time. Results now leave DuckDB as JSON too. Times are counts there, because their text drops the seconds of a zone's offset, and was off by a millisecond at the end of the range.

That alone hardly helped imports. DuckDB decodes a nested column from the start of its row group for each page, so an import now stages whole row groups in a table.

| Seconds, with 1 GiB of heap | The driver's objects | JSON | JSON and staging |
|---|---|---|---|
| `sql` prints 400,000 rows | 17.6 | 8.2 | |
| `sql` prints 160 rows of 20,000 items | Stopped after 9 minutes | 9.1 | |
| `import` of Parquet, 400,000 rows | 33.2 | 23.0 | 6.5 |
| `import` of Parquet, 160 large rows | Stopped after 60 | Stopped after 60 | 8.3 |

## Each interface

The table has seconds for the nested column, and then for the same items as JSON text in a `STRING`. It is one run on one node, and includes the start of the command or job. Both larger inputs have 3.2 million items.

| Interface | 1 row | 400,000 rows | 160 rows of 20,000 items |
|---|---|---|---|
| `import` of JSON Lines | 1.0; 0.8 | 4.1; 2.8 | 3.0; 2.0 |
| `scan` | 1.4; 1.3 | 4.0; 2.7 | 3.2; 2.4 |
| HTTP scan | 0.3; 0.1 | 5.6; 1.6 | 2.3; 1.4 |
| `sql`, a sum over the items | 2.6; 1.9 | 4.2; 2.9 | 5.9; 2.9 |
| Kafka, with `kcat` | 3.0; 1.2 | 2.9; 1.8 | 2.1; 1.2 |
| Java scan, which sums the items but does not parse the string | 0.03; 0.02 | 0.9; 0.3 | 1.0; 0.2 |
| Flink source | 1.4; 1.1 | 2.0; 1.5 | 1.8; 1.3 |
| Flink source and sink | 1.7; 1.4 | 3.7; 2.7 | 6.4; 2.4 |

The nested runs came first, so those through HTTP and Kafka include the servers' warm-up. A warm HTTP scan of 400,000 rows took 3.3 s against 1.7 s. Spark and PyIceberg were not timed.

## What the tests found

- The Python package selected a file's chunks by the names of its leaves, and would have bound the filter `address.city` to a column `city`. Both were found by reading.
- Iceberg's `select()` fails if a filter tests a list or a map for null. The model test uses `project()`.

## What remains

- `sql` takes two to five times the CPU of parsing a string, since each value is first written as JSON. Only nested vectors in the driver would remove that.
- Lodestar's own reader fetches all leaves of a selected column. Spark can read single fields.
- Flink's sink builds lists and maps before it encodes them.
