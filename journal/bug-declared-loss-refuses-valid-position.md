# After a declared loss, a position beyond history is refused although nothing was lost

Status: open.

- **Found by** a [design review](design-review.md) by a model, and the promise check.
- **Symptom:** One of three nodes is declared lost, and both survivors have every change. A stream from a position above the tiered offset fails with `may differ from those already read`.
- **Cause:** The new epoch counts from the end of published history, even if the surviving log is proven complete.
- **Possible fix:** History could record a later start for such an epoch. That is untried.
- **Test:** `OpenBugScenarioTest.untieredPositionResumesAfterLossOfMinority` is expected to fail.
