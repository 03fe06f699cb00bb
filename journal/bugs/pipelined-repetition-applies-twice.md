# A pipelined repetition that waited in a paused gateway applies twice

Status: fixed.

An independent tester (a model) of the [gateway's pauses](pause-makes-new-keys-unknown.md) found it. A gateway was paused until the keys had expired. Of 300 pipelined repetitions, the last 85 applied again.

**Cause.** The gateway forgot a stall after 2.5 s, on the assumption that it had read all waiting input by then. It stops reading a connection whose requests queue up.

**Fix.** Each connection counts the stalls since its socket was last seen empty. They count twice, for the time that the backlog takes.

Dating a request to the last empty socket alone was rejected: a connection that always has input would get unknown outcomes for new keys without any fault.

**Test.** The pipelined case of `HttpRepetitionIT.repetitionThroughPausedGatewayDoesNotApplyTwice` fails without the fix.

**Cost.** After stalls of half the keys' margin in all (15 s by default), new keys on a connection that was open meanwhile get unknown outcomes until its [backlog has been read](pipeline-accumulates-stalls.md).
