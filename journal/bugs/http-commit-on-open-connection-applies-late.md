# A delayed HTTP commit applies late if the node does not see it as abandoned

Status: ended. Outcome: right. A developer (a model) found it while fixing [the case of a closed connection](late-http-commit-overwrites-reader.md).

**Symptom.** A commit or deletion of a named reader overwrites a later one in these cases:

- The client gives up without closing the connection, or its close does not reach the node, as behind a proxy or a partition.
- An independent tester (a model) of that fix added two cases: the client sends only TLS's `close_notify`, or its close waits behind thousands of pipelined requests.
- The network delays the request, or the node delays it by less than about 1 s.

**Cause.** An HTTP edit carries no base version, so the node cannot tell it from an edit that was sent after the later one.

**Attempt.** The check of the connection fixes the common case. Dating the base version back to the request's earliest arrival was designed but not built:

- A request that the network delays arrives after the later edit, exactly like an ordinary one.
- A paused node knows only that the request arrived during the pause.
- A new controller leader applies its predecessor's last edit late, so a failover would refuse a client's next ordinary commit.

**Fix.** Each edit names the reader's [generation](../named-readers.md#generations), and a commit only advances. A late request gets status 409, however long it was delayed. The check of the connection is deleted.

**Test.** `LateReaderEditIT` delays a commit, a deletion, a reset and a fence until after a later edit.
