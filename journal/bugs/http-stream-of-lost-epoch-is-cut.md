# An HTTP stream from a lost epoch was cut instead of getting status 409

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery, after a second `node remove --lost`.
- **Symptom:** The response had status 200 and a position line, and ended without its final chunk, on every attempt.
- **Cause:** The stream verifies a bucket's epoch when a leader first serves it, which is after the response has begun.
- **Fix:** `ChangeQuery` verifies a given position, or a named reader's, before it begins its output.
- **Test:** `HttpApiIT.streamFollowsAndResumesFromItsPosition` fails without the fix.
- **Cost:** One more request per leader at such a start, or 2 s if a bucket has no leader. In that case the stream can still fail later.
