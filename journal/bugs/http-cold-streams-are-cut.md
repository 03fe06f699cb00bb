# HTTP streams of history are cut when their time slice ends

Status: fixed.

- **Found by** an independent tester (a model) of the [limit on their memory](http-cold-streams-exhaust-heap.md), which introduced it.
- **Symptom:** Two consumers replayed 16 buckets through a node with 512 MiB, and paused once. Both responses ended without their final chunk, after under 40,000 of 60,000 changes. The node logs the `NullPointerException` only at debug level. One consumer alone completes.
- **Cause:** When its reservation expires, `ColdReadWorker.resume` closes the reader without `removeFinishedRanges`. The next plan includes finished buckets, for which the stream, which verifies each plan, no longer has a state.
- **Fix:** It removes the finished ranges there too, at no cost.
- **Test:** `HttpResourcesIT.streamOfHistoryWithAFinishedBucketContinuesAfterItsTimeSlice` fails without the fix.
