# A Spark stream skipped a commit that merged older segments

Status: fixed.

- **Found by** a developer (a model), by reading Iceberg's `MicroBatches`.
- **Symptom:** On a table with a retention, Iceberg planned no file for some commits. It was shown with Iceberg's planner, not with a running stream.
- **Cause:** A stream reads the positions below the snapshot's count of added files, but Iceberg numbers the existing files of the commit's manifests too. A merged manifest of older files preceded that of the new ones.
- **Fix:** The manifest with the added files comes first in the manifest list.
- **Test:** `IcebergStreamTest` fails without the fix.
- **Cost:** None.
