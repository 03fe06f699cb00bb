# `close()` on an interrupted thread abandoned writes

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** After `shutdownNow()`, over half of 27,000 submitted writes were never stored.
- **Cause:** The wait took an interrupt for a timeout.
- **Fix:** It ignores interrupts, and keeps the thread's flag.
- **Test:** `ClientLifecycleIT.closeOnInterruptedThreadWaitsForWrites` fails without the fix. The original case passes on real processes.
- **Cost:** An interrupted `close()` can take the request timeout.
