# An unreadable `reserve` file made a WAL count as full permanently

Status: fixed.

- **Found by** an independent tester (a model) of recovery.
- **Symptom:** With EIO on the inode of a WAL's `reserve`, a sole replica refused writes with "the disk is full" and 62 GB free. In a cluster the node led nothing. No log line named the file.
- **Cause:** Any failure to fill the reserve counted as a lack of space, and was logged at DEBUG.
- **Fix:** If the disk has room for a whole reserve, a file that cannot be opened or written is replaced by one with the other of two names, since it may be impossible to delete or rename. Any other failure is logged as a warning, and is in the refusal's message.
- **Test:** `SpaceReserveTest.unreadableFileIsReplacedAndItsReplacementIsUsedAfterRestart`.
- **Cost:** A WAL directory can have the file `replacement-reserve`. The unreadable file keeps its space.
