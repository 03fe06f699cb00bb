# After a lost majority, a repetition gets another result than was acknowledged

Status: reclassified as inherent; the plan of a declared loss lists the write.

- **Found by** a developer (a model) of [idempotency keys](../idempotency-keys.md).
- **Symptom:** An isolated leader logs a keyed write at offset 8, and the majority acknowledges its retry at offset 9. After that majority is declared lost, a repetition gets offset 8. The write is in the table once.
- **Cause:** The survivor's log, with its own attempt, becomes the table.
- **Why it stays:** Only the lost nodes had the acknowledged result, so it cannot be returned. [A failed condition](failed-condition-applies-after-loss.md) has the same cause.
- **Failed attempt:** A new epoch made every key unknown that had no commit record and no change in history. This test then got an unknown outcome. But `IdempotencyScenarioTest.survivingResultsOutlastRebootOfAllNodesAndLossOfOne` and `SessionEpochTest.keptLogKeepsEveryResult` failed: each bucket's last keys lost their right results, even where no entry was lost. The present answer at least matches the table, so the change was undone.
- **Untried:** The same, only if the survivors are no majority. Their logs are identical whether or not the lost nodes replaced the tail, so that too discards right results, and the epoch's entry would need another flag.

## Outcome

The repetition gets the result that the table holds, and the plan lists that change before the operator confirms it; see [declared loss](../declared-loss.md). `LostMajorityScenarioTest.planListsTheChangeThatARepetitionReturns` tests it.
