# A trial of a copy makes the original count as lost

Status: open.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Trigger:** A node runs on a copy of its data directory, and then on the original again.
- **Symptom:** The intact original can count as lost.
- **Cause:** Probably `WalRecovery` compares the original with the copy's position, which it finds by the WAL's id since 27e9e01e.
- **Test:** None yet.
