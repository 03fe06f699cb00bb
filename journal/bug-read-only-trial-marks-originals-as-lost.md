# A trial without writes marks the originals as lost

Status: open. No fix has been tried. The [witness of clients' writes](bug-backup-from-before-move-serves.md) introduced it.

- **Found by** an independent tester (a model) of that change.
- **Symptom:** Three nodes stop one by one under load. Copies run at other paths of the same machine, and are only scanned. On the originals no bucket then has a leader, and the status advises `node remove --lost`. `node confirm-disk --force` recovers every write.
- **Cause:** `WalRaftLog` records a client's write for each appended change, also when a copied follower catches up.
- **Why it stays:** A follower that catches up can complete the majority for a write, so skipping those entries could hide a loss. A fix must record whether a client was answered, which only the leader knows.
- **Test:** `TrialCopyScenarioTest.originalsServeAfterCopiedFollowersCatchUp` is expected to fail.
