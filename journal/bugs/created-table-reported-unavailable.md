# `createTable` answered UNAVAILABLE after it had created the table

Status: fixed.

- **Found by** reading the code, and shown in the simulator by a developer (a model).
- **Symptom:** A client that is cut off just after the creation gets `UNAVAILABLE`, which means no effect.
- **Cause:** `Lodestar.createTable` also opens the table, and passed that step's failure on.
- **Fix:** It throws an `OutcomeUnknownException` that says that the table was created. A table that was dropped again still gives `NOT_FOUND`.
- **Test:** `CreateTableScenarioTest.failureToOpenTheCreatedTableDoesNotDenyTheEffect`.
- **Cost:** None.
