# Streams returned expired changes

Status: fixed.

**Found** by an independent tester (a model) of history. With `earliest_offset` 2, `changes` printed offsets 0 and 1, which scans and SQL refused.

**Cause.** The hot log knows nothing of retention, and a stream that it could serve never asked history.

**Fix.** When a stream opens, it gets the earliest offsets from the controller's leader, or else from the blob store. `EARLIEST` starts there, and an earlier start fails.
Sending the offsets to the replicas was rejected: they would lag behind `table buckets` by a poll, and be unknown after a restart.

Hot streams must open without either source, so if neither answers within 1.5 s, nothing counts as expired. An open stream continues through the hot log. Both return correct changes.

**Test.** `ExpiredStreamScenarioTest` fails without the fix. The reproduction passes.

**Cost.** One more call to open a stream, unless it starts at `LATEST` or prefers history.
