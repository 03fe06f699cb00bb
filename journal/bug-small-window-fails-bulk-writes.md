# Abandoned session results make another client's bulk writes time out

Status: open.

An independent tester (a model) of sessions and idempotency keys found it. With default settings and one bucket, 80 clients each sent 6,000 overflowing increments and exited without `close()`. About 41,000 of another client's 600,000 upserts then timed out, 96 with an unknown outcome. Build 4e0750cc applies all in 3 s: this is a regression from [bounding the results](bug-session-results-halt-replicas.md).

The cause, from reading the code: `SessionOverlay.check` limits every session to 32 unconfirmed writes until the abandoned results expire, so the client's buffer does not drain within `requestTimeout`. `WriteQueue` also keeps growing its window beyond the limit, and is refused. A fix could give sessions that confirm their results a bounded shared allowance.

Close clients, or use a smaller `bufferBytes` or a longer `requestTimeout`.

`ExpiryScenarioTest.resultsOfKilledClientsDoNotFailBulkWrites` is expected to fail.
