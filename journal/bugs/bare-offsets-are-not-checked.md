# Bare offsets resume on another table or epoch

Status: ended. Outcome: refused.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A `TablePosition` that was copied into another map opens a stream on a re-created table, which skips that table's first changes. It also passes an epoch that began below it.
- **Cause:** The copy has neither the table's UUID nor the epochs.
- **Failed attempt:** Each offset was a distinct `Long` object, and a weak identity map gave its table. On a real node, that refused `new HashMap<>(position)` on the re-created table, but accepted the same number once it had been saved and read back, which is how a reader resumes. It would also refuse the deliberate copy that continues on a restored table, and depends on a deprecated constructor.
- **Fix:** The same numbers are a valid request to read the current table, so the caller has to say which is meant. A position is no longer a map, and [bare offsets](../positions.md#bare-offsets) are refused wherever they are ambiguous.
- **What remains:** A table whose name was reused before release 0.4.0, or in another cluster without a restore, has no mark.
- **Tests:** `OpenBugScenarioTest.copiedPositionIsRefusedOnRecreatedTable` and `SavedPositionScenarioTest`. The simulator, the model-based test and the promise check try bare offsets on re-created and restored tables.
