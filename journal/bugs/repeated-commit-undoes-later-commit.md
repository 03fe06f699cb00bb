# The retry of a reader's commit undoes a later commit

Status: fixed.

An independent tester (a model) of the [gateway's retries](graceful-stop-fails-http-commit.md) found it. A commit applied, and the controller's leader was paused before it answered. A later commit was acknowledged, and the retry then moved the reader from offset 9999 back to 38.
Over HTTP it was a regression that was never released. The Java client of build 4e0750cc has the same loop.

**Cause.** After a conflict, the retry fetched a new version, which made the version check void.

**Fix.** A call fetches a new version only if none of its attempts can have applied. The controller reports a conflicting edit as applied if the reader already has its values, so a lost response alone fails no call.

**Test.** `ReaderCommitScenarioTest` fails without the fix, through the Java client.

**Cost.** A commit that loses its response and overlaps another edit of its buckets has an unknown outcome.
