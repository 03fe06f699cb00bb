# A long tiering interval exceeded the lag bound

Status: fixed.

- **Found by** a comparison of the documents.
- **Symptom:** With `tiering.interval` above four minutes, history lagged by more than five.
- **Cause:** The setting had no maximum.
- **Fix:** At most 90 s is used. The setting is the longest wait, so a shorter one is within its meaning. At 90 s the health reports a lag after 280 s, and the catalog refuses one of five minutes.
- **Rejected:** Refusing the value, which would keep existing configurations from starting.
- **Test:** `DamagedChangelogScenarioTest.longTieringIntervalKeepsTheLagBound` was an expected failure.
- **Cost:** A cluster with a longer interval writes more, smaller files before compaction. Tests on real processes that need untiered changes lift the cap with a system property.
