# A nondeterministic filter may lose retractions

Status: open.

- **Found by** an independent tester (a model) of the connectors, by reading; it is not reproduced yet.
- **Trigger:** A Flink query filters a changelog with `NOW()` or `RAND()` (suspected).
- **Symptom:** Updated or deleted rows can stay in the result.
- **Cause:** The filter can reject the retraction of a row that it accepted.
- **Test:** `UnsafeOptionsIT.nondeterministicFilterDeletesRowsThatLeaveTheTable`.
