# How a stored row identifies its schema

## Problem

Cells have no type tag, and a row states only its number of slots. Drops, renamings and widenings must rewrite nothing, and cost a table that uses none of them nothing for each row.

## Options

| Option | Cost |
|---|---|
| A version number in each row | A byte or two in every row, and a new format beside the old one in the log, the index and the wire protocol |
| A widening appends a second slot for the column | Each read and update must choose between two slots, and Parquet and Iceberg need one field |
| Every change takes the next column index, as a slot that is always null (chosen) | One bit in later rows for each change, and at most 1,023 versions |

With the chosen one, a row's slot count is its schema version, and a column's index its permanent field id. All released formats already have both, so their tables need no migration.
Indexes have gaps, so callers iterate `getColumnIndexes()`. Dense indexes with a separate id would have added a mapping to every cell access.

## Decisions

- **Readers convert.** The server sends stored bytes, and `RowReader` widens a row whose slot count precedes a widening. An update converts the row that it changes. Cached lookups need no shard for this.
- **Operations describe themselves.** They refer to a widened column by the index of the widening, so a prepared or delayed operation stays valid.
- **A write from before an alteration is refused with `SCHEMA_OUTDATED`,** once for each request batch, and encoded again by name. Accepting it would write the wrong column after a swap of names. The call returns only after every bucket has logged the change, since a leader may be cut off from the controller.
- **Fingerprints of idempotency keys use a name's first holder and a column's first type,** so a retry is the same request in every version. Audits hash a value in its narrowest type for the same reason.
- **A renamed table keeps its old registration in the blob store.** A backup saves markers before names, so its head can still have the old name. A head is found only under its own name.
- **A renaming of the table is a schema change too.** At first it changed only the metadata, and HTTP requests to a node that had missed two renamings wrote to the wrong table (`HttpRenameIT`).
  Now leaders refuse the earlier schema id, and the gateway's cached handles are bound to their name: they fail instead of encoding the request again, and the name is resolved anew. A probe of a leader checks the same mark.
  A lease on each cached name would have relied on clock rates, and made every renaming wait while a node is down. Waiting for all nodes would have blocked it.
- **The replica count is only a definition.** The repair planner already moves a group to its size.

## Measurement

One run on a busy machine: 4,000 buckets, 100,000 rows, three nodes and the client on eight cores, 5,000 writes and 5,000 lookups a second, and a live stream. No request failed, and the stream and two scans had all 615,411 increments.

| Change | The call | Highest latency until 4 s later |
|---|---|---|
| None | | 48 to 80 ms |
| Widen, swap names, drop | 0.49, 0.42, 0.25 s | 255, 149, 152 ms |
| Rename the table | 0.17 s | 64 ms |
| 3 to 2 replicas, which removed about 18 replicas a second | 0.10 s | 407 ms, later 944 ms |
| 1 to 3 replicas, in a second run | 0.05 s | 616 ms |

A reduction copies nothing, so it got a limit of its own, and now removes each bucket's replica from its fullest node. `TableChangeBenchmark` ran once for each limit, with 4,000 buckets and 2,000 writes a second on six shared cores of a busy machine. No write failed.

| Removals in progress per node | 3 to 2 replicas | Write p50; p99; highest |
|---|---|---|
| As for copies (above) | About 220 s | |
| 48 (chosen) | 35 s | 67; 637; 960 ms |
| 128 | 20 s | 107; 1,279; 1,807 ms |

In those runs a widening took 0.6 and 0.95 s, a renaming of the table, which every bucket now logs, 0.3 s, and a TTL 0.4 s.

## What fits later

A new type is one `TypeCodec` and one cell; a nested type is a sized cell.

## What failed

The model test found that the Python package read Parquet columns by name, and that `lookupRows` did not refresh its schema for an unknown name.
It also hung a node: `TypeCodec` created its subclasses in its own initializer, and two shards deadlocked on their first writes. A holder class creates them now.

Validation through a virtual call of the codec took about 62 ns instead of 55 for a row of 12 cells (best of 8 runs, busy machine). `Cells.validate` therefore keeps one switch.

## What remains

- Dropped cells leave all files only in a table with a retention; see [erasure](erasure.md).
