# A retry was acknowledged although a forced recovery had reverted its edit

Status: fixed.

- **Found by** simulator seed 55007094 on d2bfffa8. The checker was right.
- **Symptom:** `add-column` succeeded during `node remove --lost`, but the table lacked the column. The next column took its index, and the client failed with "lost an added column". In the same way, a shorter retention was acknowledged without effect, and a drop waited until its timeout.
- **Cause:** A forced recovery reverts the last edit of the surviving log, which may never have committed (`ColumnRecovery`, `DeletionRecovery`). The edit's request stayed among the completed ones, so the client's retry got its recorded result.
- **Fix:** The entry that adopts the recovered metadata forgets the last request if that metadata lacks its effect. The retry then runs again, or is refused if it depends on a version from before the recovery.
- **Tests:** Three cases of `RevertedEditScenarioTest` fail without the fix. The seed passes on d2bfffa8 with it, and so does 60007672 on e167cceb, which failed in the same way.
- **Cost:** If a log or history restores the column first, the retry is told that the column exists.
