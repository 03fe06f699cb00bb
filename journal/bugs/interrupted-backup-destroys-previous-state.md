# An interrupted backup made its previous state unrestorable

Status: fixed.

Found by an independent tester (a model) of the operator's tools.

**Symptom.** The last step was killed after it had added an old marker, whose files had been collected. A restore uses the highest marker, and failed.

**Cause.** The procedure saved all markers, but only the newest one's files stay for a plan lifetime.

**Fix.** It keeps only each table's newest marker, so one object changes a table's state in the backup.

**Test.** `BackupRunbookIT.onlyTheNewestMarkerIsAdded` failed with the old commands. The reproduction has a copy of those; with the new ones it passes.

**Cost.** Operators must update their scripts.
