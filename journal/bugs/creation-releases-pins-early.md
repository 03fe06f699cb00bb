# The creation of a restored table released its pins at once

Status: fixed.

- **Found by** a developer (a model), by reading.
- **Symptom:** None was seen on processes. A backup or another cluster's restore can use an earlier head of a preparing restore, whose borrowed files could then be deleted.
- **Cause:** A table that owned all files at its creation skipped the plan lifetime and the check for other clusters' pins.
- **Fix:** Its pins end like any others.
- **Test:** `RestoreStateTest.pinOutlastsTheCreationOfTableThatBorrowsNothing`.
- **Cost:** The source's garbage can stay one plan lifetime longer.
