# `close()` left futures of the Java client without a result

Status: fixed.

- **Found by** an independent tester (a model) of the clients. A developer (a model) found the calls other than `openTableAsync` by reading.
- **Symptom:** Futures of `openTableAsync` never completed if their response arrived during the close. So did those of `createTableAsync`, `addColumnAsync`, `setTableOptionsAsync` and `restoreTableAsync`, and of a write or lookup that raced with a close on the event loop.
- **Cause:** They continue in a task or timer of the client's event loop, which drops both once it has stopped. The [earlier fix](close-leaves-scan-hanging.md) covered only blocking calls and streams.
- **Fix:** These futures fail when the client closes. A change that may have been sent gets an unknown outcome. A thread that submits requests and then finds the client closed takes them back, unless the loop has taken them.
- **Test:** `CloseTest` closes the client after each task of nine calls. Without the fix it fails for the five calls above and for the racing write. No test reaches the retention check's search of history.
- **Real processes:** While nodes were paused and killed, 54 of 26,685 futures of `openTableAsync` stayed incomplete in 131 closes. The fixed client ran at the same time and left none of 26,338.
- **Cost:** A listener for each of these calls, and one small object and one compare-and-set for each submission.
