# A named reader commits changes that a longer pipeline discards

Status: ended. Outcome: refused.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** `changes --reader r | sort | head -1` prints one of three changes, and the next run prints none.
- **Cause:** The command commits what the next process has read, and `sort` reads everything.
- **Why no fix is possible:** Under `strace`, `sort` made the same reads and the same single write, with the same results, for `| sort | head -1` as for `| sort | cat`, and all three processes exited with 0. It wrote only after the command had closed its output. So even a command that waited for the next process and inspected it would see no difference, and it must commit in the second case. Only a consumer that commits explicitly can distinguish them, as over [HTTP](../../docs/reference/http.md#named-readers).
- **Rejected:** Refusing to commit if the next process writes to a pipe, which `/proc` reveals. No `| jq | psql` would then make progress.
- **Fix:** The caller states what counts as processed. `changes --reader` refuses to run without `--commit printed` or `--commit none`, and `readers --commit` commits a printed position afterwards. The inspection of pipes is deleted.
- **Test:** `NamedReadersIT.readerKeepsChangesThatALongerPipelineDiscards` asserts the refusal, and that `--commit none` keeps the changes.
