# An S3 policy of prefixes blocked restores

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** With a policy that allows only the prefixes of earlier releases, restores failed with 403.
- **Cause:** The tombstones of purges had the new prefix `purges/`.
- **Fix:** They are in `clusters/purges/`, which such a policy allows and a backup omits.
- **Test:** `PreparingRestoreScenarioTest.restoreAndPurgeUseOnlyThePrefixesOfEarlierReleases` fails without the fix.
- **Cost:** None; no release had the old name.
