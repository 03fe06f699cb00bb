# A stalled restore kept every dropped table from expiring

Status: fixed.

- **Found by** a developer (a model), by reading.
- **Symptom:** While one restore was retried, unrelated dropped tables outlived `history.drop-retention`.
- **Cause:** Any restore without a table suspended all expiry.
- **Fix:** Once a restore has found its source, it delays only that table's expiry.
- **Test:** `PreparingRestoreScenarioTest.stalledRestoreDelaysOnlyTheExpiryOfItsSource`.
- **Cost:** None.
