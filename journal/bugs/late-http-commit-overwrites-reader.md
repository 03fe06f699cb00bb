# A delayed HTTP commit overwrote a named reader's later commits

Status: fixed. [Generations](http-commit-on-open-connection-applies-late.md) have since replaced the fix below and its tests.

- **Found by** an independent tester (a model) of the core, also on build 4e0750cc.
- **Symptom:** A commit timed out on a paused node, and the client went on with another node. After the pause, the reader was back at the old offset. A delayed `DELETE` likewise deleted a newer reader, and a delayed commit re-created a deleted one.
- **Cause:** The gateway fetches the edit's base version when it serves the request, so the version was newer than the later edits.
- **Fix:** After fetching the version, the gateway refuses the edit if the client has closed the connection and the request was delayed by 1 s or more. It asks the kernel, since the close may follow unread input. If the client closes later, the version precedes its next edit, and the controller detects the conflict. The delay is required because a client may half-close and await the response.
- **Test:** `LateReaderEditIT.pausedNodeAppliesOnlyEditsWhoseConnectionIsOpen` fails without the fix. `RequestDelaysTest` shows that a long pipeline is no delay. The original script passes.
- **Cost:** A client that half-closes gets status 503 for an edit that a pause or failover delays by 1 s, and must repeat it. An independent tester (a model) also got it for a body that followed its head by 1.2 s, and on a connection that was opened just before a pause.
