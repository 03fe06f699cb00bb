# One lost base page made a backup unrestorable

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history.
- **Symptom:** The backup of a table with expired history had lost a base page. Every restore failed, also with `--skip-old-history`, although all data files, manifests and earlier versions of the page were there.
- **Cause:** `BasePageRecovery` took an older base at an earliest offset only from an earlier version of the page, and found those only through markers. A backup has only the newest marker.
- **Fix:** Earlier versions are also found by a listing. Without one, the base's files come from the manifest, and its timestamp from the changelog. A base that the manifest does not list is empty if the listed rows add up to the count in the head. A restore with `--skip-old-history` needs no earliest base, unless it ends before the next one.
- **Test:** `DamagedSourceTest.lostBasePageOfBackupIsDerived` and the four recoveries of `EarliestBaseRecoveryTest` fail without the fix. `DamagedSourceTest.skippedHistoryNeedsNoEarliestBase` was added after it.
- **Cost:** If no marker leads to the base, the recovery lists the table's directory and may read every base page in it. If no earlier version exists and retention has removed the base's last change, the base gets the timestamp of the next change. Reads by time up to that change are then refused as expired; reads by offset are not affected.
