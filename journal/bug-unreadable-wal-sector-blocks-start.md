# A read error in the WAL kept a node from starting

Status: open.

**Found** by an independent tester (a model) of the storage. With `EIO` on one sealed segment, every start ended with "Input/output error".

**Cause.** Recovery treated only a wrong checksum as damage, and passed a read error on.

**Failed attempt.** A failed read was repeated in blocks of 4 KiB, and a block that failed again counted as damage, unless the node had the only replica of a group. The reproduction passed.
But a temporary error on a majority then [discarded intact replicas](bug-temporary-wal-read-error-loses-writes.md), which is worse, so the change was undone.
A fix must keep the segments until a leader has supplied the groups.

**Test.** `SharedWalTest.startsDespitePersistentReadError` is expected to fail.
