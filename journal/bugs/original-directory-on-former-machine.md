# The original of a data directory that was copied to another machine counts as proven

Status: fixed.

- **Found by** an independent tester (a model) of the core, by reading.
- **Symptom:** A node runs on a copy of its directory on another machine, and later on the original, whose machine has not rebooted. It votes as if it had every write that it acknowledged. With one peer behind and the other down, those writes are lost.
- **Cause:** The first machine's witness still matches the original.
- **Fix:** None is possible. To the node and to a peer that was down meanwhile, this is exactly a restart of two killed processes, after which the bucket must serve. Delete the original after a move.
- **Checked again:** The stale peer, the blob store (for untiered writes) and a controller on the same three nodes hold nothing newer either, so only waiting for the node that is down would expose it. With a majority of such originals, no peer needs to be down. An original whose copy took a write at another path of the same machine [is detected](backup-from-before-move-serves.md).
- **Cost:** None.

## Outcome

The claim that no fix is possible was wrong: the peer that was down had answered the copy's recovery round before. It now stores the copy's number; see [incarnations](../incarnations.md), which also says what remains. `TrialCopyScenarioTest.originalOnFormerMachineElectsNoPeerThatMissedWrites` and `IncarnationTest` test it.
