# Long URLs exhausted the heap, without credentials

Status: fixed.

- **Found by** an independent tester (a model) of the limits.
- **Symptom:** About 350 stalled requests with URLs of 380 kB ended a node of 512 MiB.
- **Cause:** The limit on connections assumed 100 KiB each. A long URL takes over 1 MB, and so do 10,000 short headers or trailers. The decoder keeps its line buffer on an idle connection, and a long URL could be split into 190,000 strings.
- **Fix:** `MeteredRequestDecoder` charges all of these to a budget while they arrive. From half of it, a further large head gets status 503. Above it, the waiting connection with a large head that has waited longest is closed, so small requests are not affected. A URL may have 100 segments and 100 parameters, far more than any resource takes.
- **Test:** Eight cases of `ConnectionLimitTest` fail without the fix. The node survives the original case.
- **Cost:** A node of 512 MiB serves about nine requests with the longest URL at a time.
