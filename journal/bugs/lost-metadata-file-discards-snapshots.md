# A lost `metadata.json` discarded the Iceberg snapshots

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history, by reading; a developer (a model) reproduced it in the simulator.
- **Symptom:** After a restart with that file lost, the changelog had one `replace` snapshot, at which Spark streams fail, although the store had not moved.
- **Cause:** `IcebergLocation.hasMoved` counted damage as a move. `mayLackEarlierSnapshots` then rightly added the unreadable parent; only a relocation gives it a first snapshot that has rows and is no `append`.
- **Fix:** The damage is reported for repair, and the manifests decide whether the store has moved.
- **Test:** `MovedStoreScenarioTest.lostMetadataFileWithoutMoveKeepsTheSnapshots` fails without the fix.
- **Cost:** In that case a new leader reads all manifests of the table.
