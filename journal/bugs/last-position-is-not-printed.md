# A finite `changes` could end without its last position and commit

Status: fixed.

- **Found by** a new test of named readers on a busy machine, whose output ended with a change instead of a position.
- **Symptom:** `changes --positions` and HTTP's `changes` omitted the last position line, and `changes --reader` did not commit its last changes, so the next run printed them again.
- **Cause:** The client's event loop queues a stream's last changes and then ends it. A reader that ran between the two saw an unfinished stream after those changes, and a finished one at the head of its loop.
- **Fix:** `ChangeQuery` writes the position and commits after its loop.
- **Test:** `NamedReadersIT.resetFencesTheWorkersOfTheEarlierGeneration` failed once without the fix. No test forces the race.
