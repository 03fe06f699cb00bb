# The original of a copied data directory still counted as proven

Status: fixed.

- **Found by** an independent tester (a model) of the core, and one of the operator's tools.
- **Symptom:** A node ran on a copy at a new path, and later on the original again. With a peer that was behind, it elected a leader without 100 acknowledged writes.
- **Cause:** A witness is named by its WAL's path, so the run at the new path left the old one valid.
- **Fix:** A file per cluster, node and WAL names the last witness. A start at another path deletes its own witness. Deleting the other paths' witnesses was rejected, since they may be those of a running copy. [Another machine's witness](original-directory-on-former-machine.md) remains out of reach.
- **Test:** `WitnessTest.originalIsUnprovenAfterRunOnCopyAtAnotherPath` fails without the fix. The original case passes on real processes.
- **Cost:** One more small file per WAL in `/dev/shm`.
