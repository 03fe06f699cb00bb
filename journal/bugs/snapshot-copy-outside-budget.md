# An index snapshot's copy of unflushed rows was outside the memory budget

Status: fixed.

- **Found by** reading the code. No exhausted heap was observed.
- **Symptom and cause:** An audit or an index transfer copies its range's unflushed rows, at worst a whole write buffer, and no pool counted them.
- **Fix:** The pool `snapshot_rows` counts each copy until its cursor closes, so the row cache and the write buffers shrink by as much. No copy is refused: the limit of 16 transfers per node bounds their number.
- **Test:** `RunIndexTest.snapshotChargesItsCopyOfUnflushedRowsUntilItCloses`.
- **Cost:** Fewer cached rows during a transfer or an audit.
