# A survivor that had missed forced epochs used the number of one again

Status: fixed.

- **Found by** a developer (a model), by reading, and then reproduced in the simulator.
- **Symptom:** A bucket starts two epochs through `node confirm-disk --force`. Two of its three nodes are then declared lost, and the third has missed both epochs. It started epoch 2 again, so a position after a lost change was accepted. After three forced epochs, its number was below history's, and the bucket stopped with a conflict.
- **Cause:** The count of lost nodes bounded the numbers that a survivor may have missed, but a forced epoch needs no lost node. History took the known number for a repeated request.
- **Fix:** A leader first asks the controller for the last epoch that was fenced or recorded. Unless its own number is higher, it commits a configuration with a higher one.
- **Test:** Both cases of `LogBehindHistoryScenarioTest.survivorThatMissedForcedEpochsDoesNotReuseTheirNumbers` were seen to fail without the fix.
- **Cost:** One more call of `history.fenceBucket` per epoch, whose answer has one more number. An election during the start of an epoch can skip a number.
