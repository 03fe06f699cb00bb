# The repair of a base page dropped intact bases

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history, by reading; a developer (a model) reproduced it in the simulator.
- **Symptom:** After the loss of an old changelog file and of a base page, a bucket had no base, and none could be computed. History lost its current rows, although the base files were intact.
- **Cause:** The repair kept only the bases at the earliest offsets, and took their files from an earlier version of the page, which may name files that were replaced since.
- **Fix:** `BasePageRecovery` takes the files from the page's Iceberg manifests and their footers, and the newest base's timestamp from the head.
- **Rejected:** Keeping all bases of an earlier version. A collection in progress may delete those that were pruned, after retention has verified them.
- **Test:** `DamagedChangelogScenarioTest.repairOfBasePageKeepsBasesThatCannotBeRecomputed` fails without the fix. No test has an earliest base whose files were replaced.
- **Cost:** A repair reads the footer of each base file of the page. Bases between the earliest and the newest are still dropped, since only the page has their timestamps.
