# `close()` left scans and streams blocked

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** A thread in a scan, or in a later `openStream`, still waited 40 s after the close.
- **Cause:** Several futures continue on the client's event loop, which drops its tasks once it has stopped.
- **Fix:** Every blocking call, and the future of `openStreamAsync`, fails when the client closes. A change gets an unknown outcome.
- **Test:** `ClientLifecycleIT.streamFailsToOpenAfterClose` fails without the fix. The original case passes on real processes.
- **Cost:** Each blocking call registers a listener.
