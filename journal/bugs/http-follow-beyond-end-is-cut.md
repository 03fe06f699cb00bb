# An HTTP stream that starts beyond the end is cut instead of refused

Status: fixed.

- **Found by** an independent tester (a model) of the core. Build 4e0750cc has it too.
- **Symptom:** `changes?from=0:999&follow=true` on a bucket with one change got status 200 and a position line, and was then cut. A client that resumes a cut stream never saw an error.
- **Cause:** A stream without an end learns of the invalid offset only from its leader, after the response has begun. The check before the response covered only [lost epochs](http-stream-of-lost-epoch-is-cut.md).
- **Fix:** That check also compares each offset with its bucket's end, and gives status 400. If a leader does not answer within 2 s, the stream still begins, and is cut later.
- **Test:** `HttpApiIT.streamFollowsAndResumesFromItsPosition` fails without the fix.
- **Cost:** None; the check already had the end offsets.
