# A kill and then a power loss can leave a new node without its identity

Status: fixed.

**Found by** simulator seed 62010345 on de00f9b9. A node refused to start: "identity is missing or damaged".

**Cause.** The node was killed between renaming its identity file and syncing the directory. The next start read the file and created replicas, and a power loss then undid the rename.

**Fix.** A start syncs the data directory before it reads any of the files in it. A node in that state follows its error: it is rebuilt from its peers.

**Test.** `NodeStoreTest.identityThatWasReadSurvivesPowerLoss` fails without the fix.

**Cost.** One fsync per start.
