# After a declared loss, a position beyond history is refused although nothing was lost

Status: fixed.

- **Found by** a [design review](../design-review.md) by a model, and the promise check.
- **Symptom:** One of three nodes is declared lost, and both survivors have every change. A stream from a position above the tiered offset fails with `may differ from those already read`.
- **Cause:** The new epoch counts from the end of published history, even if the surviving log is proven complete.
- **Fix:** If its election proves the log complete, the leader starts the epoch at the log's end, in history and in the bucket's state. Without that proof, as after a survivor's reboot, the position is still refused, since no right answer is known.
- **Test:** `OpenBugScenarioTest.untieredPositionResumesAfterLossOfMinority` and `SavedPositionScenarioTest.untieredPositionSurvivesEpochsThatLoseNothing` failed before the fix. `positionIsValidUnlessALaterEpochStartsBelowIt` relied on the refusal, and now reboots the survivors.
- **Cost:** One more number in the bucket's state and in `history.fenceBucket`.
