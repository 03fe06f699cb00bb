# A batch lookup join throws

Status: open.

- **Found by** an independent tester (a model) of the Flink fixes.
- **Trigger:** A Flink batch lookup join lies between broadcast joins or scalar subqueries.
- **Symptom:** `NullPointerException`.
- **Cause:** Not examined yet. Build 4e0750cc has it too.
- **Test:** `UnsafeOptionsIT.batchLookupJoinRunsBetweenBroadcastJoins`.
