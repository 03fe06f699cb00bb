# A refused `COPY` leaves wrong values in its output

Status: fixed.

- **Found by** a developer (a model), as a lead.
- **Symptom:** A `COPY ... TO` that joined CSV with a Parquet file of a computed name exited with 2, but had replaced its target with `1.44e+18` for the decimal 19.99.
- **Cause:** A statement that reads CSV has no plan, so its Parquet columns are checked after it has run. Only files that a literal named were checked before.
- **Fix:** Such a `COPY` first stores its rows in a temporary table, and exports them after the check. A write to an attached database commits after the check. The check of literal names is gone; it also refused files whose other columns were read.
- **Rejected:** Deleting the output afterwards, which loses the file that it replaced. A trial run, which consumes a pipe and advances sequences; it remains only for unnamed structs, which no table can hold.
- **Test:** `SqlAndImportIT.refusedStatementWritesNothing`.
- **Cost:** Such a `COPY` holds its result in memory or the temporary directory, and sorts it once. With both a pipe and an unnamed struct, it is refused.
