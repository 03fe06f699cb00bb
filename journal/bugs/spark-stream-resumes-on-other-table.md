# A Spark stream resumed on a re-created table, and skipped changes

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** After a drop and a create or restore, a resumed stream returned 2 or 5 of 9 new changes.
- **Cause:** A checkpoint holds only a snapshot id, and every table used its commits' sequences as ids.
- **Fix:** An id is the sequence plus a 61-bit hash of the table's UUID, so Spark refuses the checkpoint. Heads store the id, and existing snapshots keep theirs.
- **Test:** `EngineResultsIT.streamRefusesTheCheckpointOfAnotherTable` fails without the fix. The original case passes on real processes.
- **Upgrade:** On real processes, checkpoints of build 4e0750cc resumed exactly when they were current, behind or empty. One whose table had been re-created before the upgrade [still skipped 3 of 7 changes](spark-old-checkpoint-resumes-on-other-table.md): both tables have the snapshot id 3, and the checkpoint holds nothing else. Only refusing every old checkpoint could detect that; the changelog says to rebuild such output.
- **Cost:** The head's format version is 4. `VERSION AS OF` no longer takes a sequence.
