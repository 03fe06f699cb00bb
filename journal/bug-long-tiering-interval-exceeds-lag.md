# A long tiering interval exceeds the lag bound

Status: open.

- **Found by** a comparison of the documents.
- **Trigger:** `tiering.interval` is above four minutes.
- **Symptom:** History can lag by more than five minutes.
- **Cause:** The setting has no maximum.
- **Test:** `DamagedChangelogScenarioTest.longTieringIntervalKeepsTheLagBound`, an expected failure.
