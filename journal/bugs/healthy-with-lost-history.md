# The status was healthy although history was lost

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** The blob store lost a changelog file that could not be repaired. Scans failed, and the status stayed healthy.
- **Cause:** The repairers only logged their failures.
- **Fix:** After a failed repair, `LostObjectTracker` reads the object. If it is unreadable, the controller's state records it, and the health has `history_damaged`. It is read again until a backup or retention ends the loss.
- **Test:** `unrepairableFileDegradesTheStatus` and `unrepairableBaseDegradesTheStatus` of `DamagedChangelogScenarioTest` fail without the fix. No test covers the same problem for a lost head.
- **Cost:** One lost object per table is read every 10 s, or a tenth of the time. A loss that no read, audit or task has met is still unknown. At most 16 objects per table are recorded.
