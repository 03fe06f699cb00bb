# A store that refused writes for ten seconds refused a new restore

Status: fixed.

- **Found by** the author of the [fix](outdated-store-restores-old-rows-when-idle.md) that caused it.
- **Symptom:** `table restore` failed with `cannot write to the blob store`.
- **Cause:** Every restore needed a new generation, and got ten attempts.
- **Fix:** Only another cluster's table needs that generation. A restore of this cluster's table is recorded without it, and then waits without a limit. Any other search is repeated for five minutes, as is the wait for tiering.
- **Test:** `PreparingRestoreScenarioTest.restoreOfOwnTableStartsWhileStoreRefusesWrites` and `ExternalRestoreScenarioTest.restoreOfExternalTableWaitsForStoreThatRefusesWrites` fail without the fix.
- **Cost:** A restore of another cluster's table is still refused after five minutes: without a write, it can neither pin its source nor rule out an outdated copy. During a complete outage the error also takes that long.
