# An abandoned `openStream` leaked its stream

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** Ten interrupted calls retained about 250 MiB and 28 connections.
- **Cause:** The stream still opened, and nobody had it.
- **Fix:** A stream that opens after an interrupt or a cancellation is closed.
- **Test:** Two tests of `ClientLifecycleIT` fail if the stream is not closed. The original case passes on real processes.
- **Cost:** None.
