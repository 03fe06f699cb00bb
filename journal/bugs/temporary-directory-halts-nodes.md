# A noexec or full temporary directory halted every node

Status: fixed.

**Found by** an independent tester (a model) of the server. Nodes started and acknowledged writes, and each exited with 70 at its first tiering, with an `UnsatisfiedLinkError`.

**Cause.** zstd-jni unpacks its library into `java.io.tmpdir` on first use.

**Fix.** A node loads the library before it listens, from the temporary directory or else from `data-dir`. If both fail, it exits with 1 and names them. Using only `data-dir` would keep a node
from starting on a full or `noexec` data volume. Netty and LZ4 fall back to Java code, and [uploads](staged-uploads-are-world-readable.md) no longer use the temporary directory.

**Test.** `NativeLibrariesTest` fails without the fix. It uses a missing directory, because a mount needs privileges. **Rerun.** The reproduction passes.

**Cost.** The start includes the load. A node whose temporary directory is unusable needs 2 MiB in `data-dir` to start.
