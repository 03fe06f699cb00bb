# A slow reader of a finite HTTP response is reset

Status: fixed. It was a regression from the fix for [lost readers](bug-lost-http-readers-keep-stream-slots.md), and was never released.

- **Found by** an independent tester (a model) of the server's fixes.
- **Symptom:** A client that read 1.25 MB of changes at 500 to 2,000 B/s was reset after about 130 KB.
- **Cause:** Every connection inherited `TCP_USER_TIMEOUT` from the listener. That option also bounds a closed receive window, which Linux reopens only once most of the buffer has been read.
- **Fix:** A connection has the option only while it serves a followed stream. A finite response needs none: it either fits the send buffer and frees its slot, or a write times out.
- **Test:** Both cases of `LostClientTest.finiteResponseSurvivesClosedReceiveWindow` fail without the fix. The scripts of both bugs pass.
- **Cost:** Two system calls per followed stream.
- **Limit:** The reader of a followed stream must still reopen its receive window within 60 s. With Linux's default buffer of 128 KiB, a reader with a backlog needs about 2 to 4 KB/s.
