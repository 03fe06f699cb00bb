# The status is healthy although history is lost

Status: open.

- **Found by** an independent tester (a model) of the operator's tools.
- **Trigger:** The blob store loses a changelog file that cannot be repaired.
- **Symptom:** The status stays healthy, although scans fail.
- **Cause:** `ChangelogRepairer` only logs its failure.
- **Test:** `DamagedChangelogScenarioTest.unrepairableFileDegradesTheStatus`, an expected failure.
