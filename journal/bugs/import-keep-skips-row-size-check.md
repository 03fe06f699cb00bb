# With `--missing-columns keep`, import writes past an oversized row

Status: fixed.

- **Found by** an independent tester (a model) of the clients. Build 4e0750cc has it too.
- **Symptom:** `--dry-run` accepted a row of over 1 MiB, and the import also wrote the row after it.
- **Cause:** Only an upsert's size was checked in the client. The server refused the update after later rows were sent.
- **Fix:** The import checks the size of the row's own values.
- **Limit:** Only the server knows whether the kept values make a row too large. The error then reports the rows that were written.
- **Test:** `SqlAndImportIT.stopsBeforeAnOversizedRowThatKeepsColumns`. The original case passes on real processes.
- **Cost:** None.
