# An idle connection gives new keys unknown outcomes long after a gateway's pause

Status: fixed. It was a remainder of the fix for [new keys after a pause](pause-makes-new-keys-unknown.md), and was never released.

An independent tester (a model) of idempotency keys found it. Writes with new keys got status 504 up to 11 s after a pause, on connections whose last body had exceeded 8 KiB.

**Cause.** Such a body pauses reading. The connection did not record that reading had resumed, so an idle event loop never counted as evidence for it.

**Fix.** It records the resumption on the event loop.

**Test.** `HttpRepetitionIT.newKeyAppliesAfterPauseOnConnectionThatCarriedChunks` fails without the fix.

**Cost.** One task per resumption.
