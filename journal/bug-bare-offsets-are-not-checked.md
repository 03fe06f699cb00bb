# Bare offsets resume on another table or epoch

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A `TablePosition` that was copied into another map opens a stream on a re-created table, which skips that table's first changes. It also passes an epoch that began below it.
- **Cause:** The copy has neither the table's UUID nor the epochs.
- **Why it stays:** The same numbers are a valid request to read the current table from those offsets, so no check can distinguish them. A position type that is no `Map` would prevent the accidental copy, but break the programs that use it as one. So would a further map entry with the UUID, since they take every key for a bucket.
- **Test:** `OpenBugScenarioTest.copiedPositionIsRefusedOnRecreatedTable` is expected to fail.
