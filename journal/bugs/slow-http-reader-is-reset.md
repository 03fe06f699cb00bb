# A slow reader of an HTTP response is reset

Status: fixed. It was a regression from the fix for [lost readers](lost-http-readers-keep-stream-slots.md), and was never released.

- **Found by** an independent tester (a model) of the server's fixes.
- **Symptom:** A client that read 1.25 MB of changes at 500 to 2,000 B/s was reset after about 130 KB.
- **Cause:** Every connection inherited `TCP_USER_TIMEOUT` from the listener. That option also bounds a closed receive window, which Linux reopens only once most of the buffer has been read.
- **First fix:** Only a followed stream had the option, so its slow readers were still reset. A finite response needs no check: it either fits the send buffer and frees its slot, or a write times out.
- **Fix:** The option is gone. A followed stream reads `TCP_INFO` every 5 s, and closes if two retransmissions or window probes are unanswered and nothing was acknowledged for 60 s. A slow reader answers the probes.
- **Tests:** In `LostClientTest`, both cases of `finiteResponseSurvivesClosedReceiveWindow` fail without the first fix, and `followedStreamSurvivesClosedReceiveWindow` without the second.
  The case of `quietStreamEndsOnceItsClientAcknowledgesNothing` with a backlog fails if probes are not counted. The scripts of both bugs pass, the first also with `follow=true`.
- **Cost:** One system call per followed stream every 5 s. A client that is lost while its window is closed keeps its slot for up to four minutes, since probes are up to 120 s apart.
  TCP shows no difference between a slow reader and a live one that has stopped reading. Either is disconnected once the send buffer is full and a write has waited for 60 s, or [when its slot is needed](stalled-http-reader-keeps-slot.md).
- **A regression of this fix,** found by another independent tester (a model): with ICMP errors the count of retransmissions passed 127, was read as negative, and the lost client kept its slot. It is now unsigned. Two cases of `clientIsLostAfterAnyCountOfRetransmissions` fail without that.
