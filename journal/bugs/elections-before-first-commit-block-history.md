# Elections before a table's first commit blocked its history

Status: fixed.

- **Found by** a run of 50,000 buckets on six overloaded processes, whose controller changed its leader five times in the 7 s after a table was created.
- **Symptom:** With a directory as the blob store, `tables/UUID` became a file. Every later upload of that table failed, so its WAL grew until writes would be refused. On S3, the store would keep a stray object and a marker 0.
- **Cause:** A node whose recovery outlasts its term resumes from the published head in its next term. Before the first commit, that head has an empty name. The failed read counted as damage, and the repair wrote the empty head under the empty name.
- **Fix:** A leader resumes such a table from an empty head in memory. No repair runs before the first commit, whatever was reported.
- **Test:** `FirstCommitTest` failed with each of eight seeds without the fix, and keeps three of them.
- **If it has happened:** Delete the file `tables/UUID`.
