# After a lost majority, a repetition gets another result than was acknowledged

Status: open.

- **Found by** a developer (a model) of [idempotency keys](idempotency-keys.md).
- **Symptom:** An isolated leader logs a keyed write at offset 8, and the majority acknowledges its retry at offset 9. After that majority is declared lost, a repetition gets offset 8. The write is in the table once.
- **Cause:** The survivor's log, with its own attempt, becomes the table.
- **Why it stays:** Only the lost nodes had the acknowledged result, so it cannot be returned. An unknown outcome for every key without a commit record would avoid the different answer, but would also discard the newest results of each bucket in the usual case, where they are right. That is untried. [A failed condition](bug-failed-condition-applies-after-loss.md) has the same cause.
- **Test:** `LostMajorityScenarioTest.repetitionGetsTheAcknowledgedResult` is expected to fail.
