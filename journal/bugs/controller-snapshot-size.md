# Changes to a wide table halt the controller's nodes

Status: fixed.

An independent tester (a model) of the limits found it. The 117th `addColumn` on a table with 840 long names halted the controller's replicas, again after each restart.

## Cause

The snapshot held the last 128 requests, each with its whole table definition, and a snapshot above 30 MiB threw. Nothing bounded the sum of its other parts either.

## Fix

The results take at most 8 MiB. An older request keeps its id, so it still applies once, and its retry gets the table's current definition. Snapshots may be larger and never throw,
and the metadata and the unpublished ranges are limited at admission; see [size limits](../size-limits.md).

## Tests

`ControllerSizeTest` halts a node on build 4e0750cc with the same exception. The reproduction passes. A cluster that this build had halted started on the fix, with the 116 acknowledged columns and the one
whose outcome was unknown, and all rows of another table. It created a table and rebuilt a wiped node.

## Cost

Controller format 3. A table or column is refused if all definitions would take an eighth of the smallest heap, or the compressed metadata 18 MiB. A retry whose result was discarded, and whose table is gone, gets an unknown outcome.
