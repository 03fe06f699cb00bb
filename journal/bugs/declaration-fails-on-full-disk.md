# `node remove --lost` failed on a full disk

Status: fixed.

- **Found by** an independent tester (a model) of full disks.
- **Symptom:** With no free byte on a survivor, the command failed with `java.io.IOException: No space left on device`, which named no node.
- **Cause:** Each survivor rewrites `lost-nodes`. A disk that is full of untiered WAL gets no space until the declaration has restored its quorums.
- **Fix:** If that write fails, the node creates an empty file `lost-node-ID`, which needs no block. If that fails too, or the node cannot store metadata that it lacks, the error names the node and the remedy.
- **Tests:** `LostNodeOnFullDisksScenarioTest.survivorWithoutFreeBytesStoresTheDeclarations` and `failedDeclarationNamesTheNodeThatCannotStoreIt` fail without the fix. Only simulated disks were used.
- **Cost:** A new kind of file in the data directory.
