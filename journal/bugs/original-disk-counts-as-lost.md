# After one start without its volume, an original disk counted as lost

Status: fixed.

- **Found by** an independent tester (a model) of the core.
- **Symptom:** Two nodes started once with empty directories. When the originals returned, as the status advised, the cluster stayed down.
- **Cause:** The empty WAL's witness contradicted the original.
- **Fix:** A WAL that begins empty keeps a list of its starts beside its witness (`StartList`). A WAL with another start is no copy of it, and is only unproven. Comparing positions is not enough, because each start adds a segment.
- **Test:** `WitnessTest.originalIsOnlyUnprovenAfterStartsOnEmptyDisk` fails without the fix. The original case passes on real processes.
- **Cost:** It [hid the writes of a replacement](replaced-disk-returns-hides-loss.md), which is fixed.
