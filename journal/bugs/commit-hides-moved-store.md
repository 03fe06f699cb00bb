# A commit before the relocation hid a move of the blob store

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history, by reading; a developer (a model) reproduced it in the simulator.
- **Symptom:** After a move and the repair of a lost base page, the Iceberg manifests kept the old location. The successor of a lost head had them too, until a further commit of the same leader.
- **Cause:** Only `metadata.json` revealed a move, and any commit writes it with the new location. A relocation that failed on damage was not repeated.
- **Fix:** The repair of metadata also rewrites each manifest that has another location. The successor of a lost head relocates in the same commit.
- **Test:** `repairCompletesRelocationThatDamageHasPrevented` and `successorOfLostHeadIsRelocated` of `MovedStoreScenarioTest` fail without the fix.
- **Cost:** A repair reads each manifest once more.
