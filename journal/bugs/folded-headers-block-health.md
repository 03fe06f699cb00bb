# Folded headers blocked `/health`

Status: fixed.

- **Found by** an independent tester (a model) of the fix for long URLs.
- **Symptom:** 400 requests with 15,000 continuation lines each kept `/health` from answering for 90 s.
- **Cause:** Presumably Netty's copy of the whole value for each such line; it was not profiled.
- **Fix:** A request with more than 100 folded lines, which HTTP has deprecated, loses its connection.
- **Test:** `ConnectionLimitTest.closesConnectionWithVeryManyFoldedLines` fails without the fix. The original case passes on real processes.
- **Cost:** One more pass over each head.
