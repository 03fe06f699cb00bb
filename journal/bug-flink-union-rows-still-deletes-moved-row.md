# A statement set still deletes some moved rows

Status: open.

- **Found by** an independent tester (a model) of the Flink fixes.
- **Trigger:** Two `INSERT`s of a Flink statement set write one table, after a savepoint of an earlier release, or from `latest` with `NOW()` or equal values.
- **Symptom:** A row that moves between their filters is deleted.
- **Cause:** The earlier fix is incomplete for rows that the job has not seen.
- **Test:** `UnsafeOptionsIT.olderRowsThatMoveBetweenStatementsWithEqualValuesStay`.
