# A live client that stops reading a followed HTTP stream keeps its slot

Status: ended. Outcome: right, within a stated time.

- **Found by** an independent tester (a model) of the fix for [slow readers](slow-http-reader-is-reset.md). Build 4e0750cc has it too.
- **Symptom:** Four clients with a backlog of 1 MB stopped reading. The node, which had four slots, refused every scan and stream after 150 s.
- **Cause:** A write times out only once the send buffer is full, and position lines add 14 B/s.
- **Fix:** While no slot is free, a followed stream ends if its client's receive window has held back all data for 60 s. Ending it always would reset slow readers again.
- **Quiet streams:** While the client's kernel accepts the data, the server sees the same packets as from a client that reads. Only acknowledgments by the application would tell them apart, and an HTTP response has none. So a followed stream now ends after `http.stream-duration`, and a client that reads resumes it. It is cut, because clients take a final chunk for the end of the changes.
- **Tests:** `LostClientTest.stalledClientWithClosedWindowYieldsNeededSlot` fails without the fix. `HttpStreamDurationIT` stalls two clients of a quiet table.
- **Cost:** On a node without a free slot, a client that reads a backlog at under about 4 KB/s is reset, and must resume from its last position.
