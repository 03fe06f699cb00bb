# A write in a continuation was refused as invalid for a column that exists

Status: fixed.

- **Found by** an independent tester (a model) of the core. Build 4e0750cc has it too.
- **Symptom:** After another client had added a column, a write of it from a future's continuation failed as `INVALID_ARGUMENT`, so a program that discards invalid requests dropped valid writes.
- **Cause:** An event loop cannot wait for the schema, and took its outdated one as proof that the column was absent.
- **Fix:** The future completes after a refresh, which concurrent requests share. It is `INVALID_ARGUMENT` only if the column is still unknown. Otherwise it is `UNAVAILABLE`, like a request that finds the buffer full there, and succeeds when submitted again.
  The client does not send it then, because later writes may have overtaken it, and the caller may have reused its byte arrays.
- **Tests:** `RetryTest.writeOfAddedColumnOnEventLoopSucceedsWhenSubmittedAgain` and `closeFailsWriteThatWaitsForTheSchema` fail without the fix.
- **A regression of this fix,** found by another independent tester (a model): in an outage a write waited for two refreshes, and so for twice the request timeout. It now has its own timeout; `waitForTheSchemaEndsWithinTheRequestTimeout` fails without that.
- **Cost:** On an event loop, the rejection of an unknown column takes a round trip. The first write of a new column still fails there once.
