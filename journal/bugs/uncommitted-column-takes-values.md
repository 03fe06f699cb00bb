# A column that never committed took another column's values

Status: fixed.

**Found by** the simulator, with seed 31016794 on build 4e0750cc. After a declared loss, tiering failed without end: "offset 23 of bucket 0 has 71 value columns; the file's schema has 70".

**Cause.** The controller's leader appended the addition of a column, and was deposed. The majority added three columns in another order, tiered rows with them, and was destroyed. The survivor's forced recovery
adopted its own last entry. That schema conflicted with history's, so `restoreColumns` silently did nothing, and the next commit narrowed the head. An index was rebuilt from the wider files, and the delete of one of its rows
did not fit a new file.

It was also a wrong answer. In the scripted scenario, a value written to `price` is returned as `{"id":1,"discarded":5}`.

**Fix.** Metadata edits commit one at a time, so only the last one in a log can have been replaced. If it added a column, and no reachable node has stored that version, the recovery omits the column. If it had
committed after all, any log or history that holds it restores it, as for every forgotten column.

**Rejected.** Letting history's schema win once it has been read: by then, buckets may have taken writes with the wrong column.

**Test.** `LostColumnScenarioTest.uncommittedColumnOfSurvivorDoesNotReplaceColumnOfHistory` fails without the fix. **Rerun.** The seed passes on build 4e0750cc with only this fix applied.

**Cost.** A declared loss also undoes a committed addition that survives only as the last entry of the controller's log and has no stored value. A retry of that very request still gets its stored result.
A table that was already hit is not repaired: one index can hold values of both columns, and nothing tells them apart.
