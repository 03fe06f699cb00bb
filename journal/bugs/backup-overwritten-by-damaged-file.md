# The backup overwrote its intact copy with a damaged file

Status: fixed.

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A file was truncated in the store, and the next backup replaced the only intact copy.

**Cause.** `rclone copy` replaces a destination whose size or time differs.

**Fix.** The runbook uses `--ignore-existing`, and so requires an rclone that leaves no partial files. Its test restore uses `--wait`.

**Test.** `BackupRunbookIT.damagedObjectDoesNotReplaceItsCopy` runs the runbook's commands, and failed with the old ones. The reproduction has a copy of the old commands; with the new ones it passes.

**Cost.** Operators must update their scripts.
