# One start with an empty disk made a restored backup count as intact

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** Two nodes started empty, and then from backups. The bucket served without an acknowledged write.
- **Cause:** The [fix for returning originals](original-disk-counts-as-lost.md) caused it: it took every WAL other than the empty one for a possible original.
- **Fix:** The list of starts also keeps the witnesses that empty WALs have displaced. A returning WAL that ends before its own has lost data.
- **Test:** `WitnessTest.backupHasLostDataAfterStartOnEmptyDisk` fails without the fix. The original case passes on real processes.
- **Cost:** None.
