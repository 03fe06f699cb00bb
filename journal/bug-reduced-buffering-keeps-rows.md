# A sink with less buffering than its query needs keeps wrong rows

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** With `sink.buffering` = `none`, a row that loses its match in a lookup join stays in the sink. With `retractions`, a row of a failed attempt stays if the replay looks up another value. A job without checkpoints shows the second case with `auto` too.
- **Cause:** `none` lets the planner drop the retraction. `retractions` writes results before a checkpoint contains them, and a replay does not retract them.
- **Possible fix:** The planner could refuse a level below that of `auto`, but some savepoints of earlier releases resume only with one. The sink could also [revert](bug-resumed-savepoint-keeps-join-rows.md) its changes after every failure. Both are untried.
- **Test:** `UnsafeOptionsIT.sinkWithoutBufferingDeletesRowThatLosesItsMatch` and `sinkThatBuffersOnlyRetractionsKeepsNoRowOfFailedAttempt` are expected to fail. The first has the right rows with `auto`.
