# A graceful stop of the controller's leader fails HTTP commits on other nodes

Status: fixed.

An independent tester (a model) of the core found it, also on build 4e0750cc. In four stops, 17 commits of named readers got status 504.

**Cause.** The gateway called the controller once, and passed an unknown outcome on. The Java client repeats the call.

**Fix.** The gateway repeats a commit or deletion up to five times within 30 s. All attempts name one version of the registry, so at most one applies. The first fix fetched a new version for each, and [undid later commits](repeated-commit-undoes-later-commit.md).

**Test.** `HttpReaderCommitIT` fails without the fix.

**Cost.** None.
