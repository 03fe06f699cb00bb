# A gateway's stalls add up on a pipeline that never drains

Status: fixed. It was a regression from the fix for [pipelined repetitions](pipelined-repetition-applies-twice.md), and was never released.

A developer (a model) noted it as that fix's cost. With `session.timeout=1s` and 32 requests in flight on one connection, a pause of 4 s made new keys fail with status 504 for as long as the pipeline lasted.

**Cause.** A connection counts the stalls since its socket was last seen empty, and only an idle event loop showed that. Such a pipeline always has input when its reading resumes.

**Fix.** `BacklogTracker` takes a mark, and validates it once no unread input can be older:

- Two reads at least 1 s apart have emptied the socket, with no read of the full 16 KiB between them. One short read is not enough, because a client that waited for the receive buffer may have more to send.
- Or the connection has since delivered as much as its receive buffer holds, and 16 MiB more for the client's send buffer.

Forgetting a stall after a fixed time was rejected, because that caused the earlier bug. So was closing the connection: the client would send its waiting repetitions again as new calls.

**Tests.** `HttpRepetitionIT.newKeysApplyAgainAfterPauseOnPipelineThatNeverDrains` fails without the fix. `BacklogTrackerTest` covers both rules.
On three nodes, 1,600 repetitions waited in a paused gateway until their keys had expired, in backlogs of up to 2.5 MB that took up to 3 s. None applied twice.

**Cost.** Two clock reads per socket read. With over 16 KiB always waiting, a stall counts until about 16 to 32 MiB more have been read; that is part of [an open bug](restart-makes-new-keys-unknown.md).
