# For 2 s after a node's pause, new keys get an unknown outcome over HTTP

Status: fixed. It was a regression from the fix for [paused gateways](paused-majority-expires-keys.md), and was never released.

An independent tester (a model) of the core found it. With `session.timeout=5s`, every keyed write that was sent 0.1 to 2 s after a pause of 5 s got status 504 without effect, and so did its repetitions.

**Cause.** The gateway dated all input of the next five ticks back to the pause's start, since a request may have waited in the kernel while its key expired.

**Fix.** An event loop that finds no input proves that nothing has waited on the sockets that it reads. `ArrivalClock` records that time, and later requests are no older.
A connection's first request counts from the accepting loop's time, because it may have waited for the TLS handshake. A connection whose reading was paused gains no evidence.

Answering 503 instead was rejected: the caller's next attempt would apply a timely repetition twice.

**Test.** `HttpRepetitionIT.newKeysApplyRightAfterPauseOfGateway`, on new and reused connections, fails without the fix. `repetitionThroughPausedGatewayDoesNotApplyTwice` shows that a request that did wait is still refused.

**Cost.** One more system call whenever an HTTP event loop becomes idle. A request that arrives before the loop has caught up cannot be told from one that waited.
