# A repetition that is pipelined behind a slow request applies twice

Status: fixed.

An independent tester (a model) of the core found it, also on build 4e0750cc. With `session.timeout=10s`, a repetition followed its original by 0.9 s, on a connection whose scan the client read 16 s later. The increment was stored twice.
A lookup that waited for a killed node had the same effect.

**Cause.** The gateway stops reading a connection whose requests queue up. It dated a request when it read it, less only the [stalls of its event loop](pipelined-repetition-applies-twice.md).

**Fix.** `ReadPauses` adds the time for which reading was paused since the request reached the receive buffer, whose size in use it queries after each full read.
The client's send buffer cannot be measured. For it, every request that holds up the queue for over 1 s counts like a stall, until the [backlog has been read](pipeline-accumulates-stalls.md).
Reading now resumes as soon as the queue is empty, so that the last request's duration does not age the next.

Counting every pause until the socket is seen empty was rejected: a deep pipeline would get unknown outcomes for new keys without any fault.

**Tests.** Both cases of `HttpRepetitionIT.repetitionBehindSlowRequestDoesNotApplyTwice` fail without the fix; `ReadPausesTest` covers the arithmetic. The tester's script passes with both triggers.
Pipelines of 8 and 150 requests with `session.timeout=5s` applied all of 11,462 new keys.

**Cost.** One system call per read that fills its buffer. A new key that is pipelined behind requests that take over half the margin can get an [unknown outcome](restart-makes-new-keys-unknown.md). On a deep pipeline, so can [keys that are sent minutes later](slow-request-refuses-later-pipelined-keys.md).

**Limit.** The time that a repetition spends in its client's send buffer behind fast requests is not counted, like any that the [network holds it back](unreached-repetition-applies-twice.md).
