# The backup of a directory store fails on uploads in progress

Status: fixed.

An independent tester (a model) of the operator's tools found it. Without any fault, 8 of 37 backups failed at `tiering.interval=1s`, and 2 of 111 at the default. Each failed visibly, and left the previous state.

**Cause.** An upload is staged as `NAME.UUID.tmp` beside its object. `rclone` listed it, and could not open it after the rename.

**Fix.** The runbook's command excludes `*.tmp`. With that filter, none of the tester's 34 backups failed.

**Test.** `BackupRunbookIT.uploadInProgressIsNotCopied` runs the runbook's commands.

**Cost.** None.
