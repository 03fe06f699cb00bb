# A base page that was lost before the upgrade was never repaired, and stopped tiering

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history.
- **Symptom:** Every commit of a table of release 0.2.0 failed, including the repair's. Scans and audits failed, although all data files and manifests were intact.
- **Cause:** The first commit after the upgrade writes every page again, for its new manifests. It did so before it applied its update, and so read the page that the repair replaces.
- **Fix:** That step skips the pages that the repair writes. While another page is lost, commits defer the step, so a page that only a backup has does not stop tiering either.
- **Tests:** Both tests of `UpgradeRepairTest` fail without the fix. The reproduction passes. With a page that could not be repaired, a real server tiered new changes, and completed the upgrade once the page was copied back.
- **Cost:** While the step is deferred, the Iceberg tables of the bases are served as before the first commit.
