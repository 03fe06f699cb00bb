# Abandoned session results make another client's bulk writes time out

Status: fixed.

An independent tester (a model) of sessions and idempotency keys found it. With default settings and one bucket, 80 clients each sent 6,000 overflowing increments and exited without `close()`. About 41,000 of another client's 600,000 upserts then timed out, 96 with an unknown outcome. Build 4e0750cc applies all in 3 s: this is a regression from [bounding the results](session-results-halt-replicas.md).

**Cause.** Every session was limited to 32 unconfirmed writes until the abandoned results expired. The client kept growing its window beyond that, and backed off after each refusal.

**Fix.** Up to twice the limit, a session may have a 16th of its confirmed writes in progress, unless its own rejections take more memory than that. A bulk writer soon has a full window, and a short-lived client leaves little.
The refusal names the rule, and the client keeps to it for 5 s. An equal allowance for all confirming sessions was rejected, because the next killed clients would use it up.

**Test.** `ExpiryScenarioTest.resultsOfKilledClientsDoNotFailBulkWrites`.

**Cost.** Two new details of a refusal. The window of 32 now starts at 32 MiB of results instead of 16 MiB; there, a writer still gets only 32 writes per round trip.
