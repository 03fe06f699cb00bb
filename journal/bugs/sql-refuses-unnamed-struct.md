# `sql` refuses a single `SELECT` that returns an unnamed struct

Status: fixed.

- **Found by** a developer (a model), while testing exports.
- **Symptom:** `SELECT (1, 2)` failed with "A table cannot be created from an unnamed struct".
- **Cause:** The result of a single `SELECT` goes through a temporary table.
- **Fix:** Such a query runs like the last statement of a script.
- **Test:** `SqlAndImportIT.printsUnnamedStruct`.
- **Cost:** A query that returns any struct is bound once more. One with an unnamed struct reads all buckets, and holds its result in memory.
