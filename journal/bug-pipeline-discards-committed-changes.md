# A named reader commits changes that a longer pipeline discards

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** `changes --reader r | sort | head -1` prints one of three changes, and the next run prints none.
- **Cause:** The command commits what the next process has read, and `sort` reads everything.
- **Why no fix is possible:** The command sees only its own pipe, which behaves the same for `| sort | head -1` as for `| sort > file`. Only a consumer that commits explicitly can distinguish them.
- **Test:** `NamedReadersIT.readerKeepsChangesThatALongerPipelineDiscards` is expected to fail.
