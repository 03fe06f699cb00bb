# A read error in the WAL kept a node from starting

Status: fixed.

**Found** by an independent tester (a model) of the storage. With `EIO` on one sealed segment, every start ended with "Input/output error".

**Cause.** Recovery treated only a wrong checksum as damage, and passed a read error on.

**Fix.** A failed read is repeated in blocks of 4 KiB, and a block that fails again counts as damage. At the end of the last segment it does not count as a torn write, since it may hold synced records.
The file is not reused. A read error may be temporary, so a node with the only replica of any group discards nothing: it refuses to start, and names the file and a remedy.

**Tests.** In `SharedWalTest`, `readErrorCountsAsDamage`, `unreadableTailIsNoTornWriteWithoutAWitness` and `transientReadErrorLosesNothing` fail without the fix.
`readErrorDiscardsNothingOfASoleReplica` covers the refusal. The reproduction passes.

**Cost.** A temporary error that outlasts both reads causes a needless rebuild.
