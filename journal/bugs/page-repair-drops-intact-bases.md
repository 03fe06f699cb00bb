# The repair of a base page dropped intact bases

Status: fixed.

- **Found by** independent testers (models) of the fixes to history, by reading, and of the operator's tools.
- **Symptom:** After the loss of an old changelog file and of a base page, a bucket had no base, and none could be computed. Collection then deleted the intact base files, and with them the current rows of history.
- **Cause:** The repair kept only the bases at the earliest offsets, and took their files from an earlier version of the page, which may name files that were replaced since.
- **Fix:** `BasePageRecovery` takes the files from the page's Iceberg manifests and their footers, and the timestamps from the head and the changelog. If it cannot recover a newest base and a changelog file below it is missing, the page is left to a backup, and nothing is collected.
- **Rejected:** Keeping all bases of an earlier version. A collection in progress may delete those that were pruned, after retention has verified them.
- **Test:** `DamagedChangelogScenarioTest.repairOfBasePageKeepsBasesThatCannotBeRecomputed` and `BasePageRecoveryTest` fail without the fix. No test has an earliest base whose files were replaced.
- **Cost:** A repair reads the footer of each base file of the page, and one change per older base. Recovered bases expire up to one retention later. Without the manifests, a damaged changelog file of the right length is not noticed before the bases are dropped.
