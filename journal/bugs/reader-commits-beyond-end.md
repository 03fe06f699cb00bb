# A named reader accepts a commit beyond its bucket's end

Status: fixed.

- **Found by** a developer (a model), as a lead that was at first left unchanged.
- **Symptom:** On a bucket with 3 changes, HTTP stored the offset 99. `changes --reader r --from 0:50 --follow` failed, but had stored 50. Once the bucket has grown that far, the reader skips the changes below, and its lag shows 0 meanwhile.
- **Cause:** A commit goes to the controller, which does not know the end offsets. The command commits its start before a leader has served it.
- **Fix:** The Java client and the HTTP gateway ask the leaders first. A positive plain offset needs an answer. The command checks only its first commit, since the later ones follow delivered changes.
- **Limit:** A position with epochs is accepted for a leader that does not answer within 2 s, so that one bucket's outage does not stop a reader's commits. Only a position that was edited by hand can then be too high.
- **Test:** `NamedReadersIT.refusesCommitBeyondTheEndOfABucket`.
- **Cost:** A commit makes one more call per shard, and takes 2 s longer while one of its buckets has no leader. With plain offsets it then fails with `UNAVAILABLE`.
