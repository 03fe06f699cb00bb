# A bucket stays down if no survivor has a log and one has lost its disk

Status: open.

- **Found by** a developer (a model) who worked on [empty disks](empty-disks.md).
- **Symptom:** One replica never had a log, one is wiped, and the third is declared lost. The controller recovers, but the bucket has no leader a minute later.
- **Cause:** `LogReplacement` needs proof that no survivor ever had a log, since one that had may have moved the group elsewhere. A wiped replica cannot give it.
- **Rejected by reasoning:** Answers from all nodes do not replace that proof. The wiped node may have led alone after the declaration, so one start without its volume would drop acknowledged writes and could reuse an epoch's number. A fix needs proof that the declaration followed the wipe, and none is stored.
- **Test:** `NewTableScenarioTest.survivorsWithoutLogStartNewLogAlthoughOneIsWiped` is expected to fail.
