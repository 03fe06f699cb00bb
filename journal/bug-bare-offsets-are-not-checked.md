# Bare offsets resume on another table or epoch

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A `TablePosition` that was copied into another map opens a stream on a re-created table, which skips that table's first changes. It also passes an epoch that began below it.
- **Cause:** The copy has neither the table's UUID nor the epochs.
- **Failed attempt:** Each offset was a distinct `Long` object, and a weak identity map gave its table. On a real node, that refused `new HashMap<>(position)` on the re-created table, but accepted the same number once it had been saved and read back, which is how a reader resumes. It would also refuse the deliberate copy that continues on a restored table, and depends on a deprecated constructor.
- **Promise:** That of a saved position holds. Plain offsets are documented to mean the table as it is now.
- **Why it stays:** The same numbers are a valid request to read the current table from those offsets, so no check can distinguish them. A position type that is no `Map` would prevent the accidental copy, but break the programs that use it as one. So would a further map entry with the UUID, since they take every key for a bucket.
- **Test:** `OpenBugScenarioTest.copiedPositionIsRefusedOnRecreatedTable` is expected to fail.
