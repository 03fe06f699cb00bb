# A read error in the WAL kept a node from starting

Status: fixed.

**Found** by an independent tester (a model) of the storage. With `EIO` on one sealed segment, every start ended with "Input/output error".

**Cause.** Recovery treated only a wrong checksum as damage, and passed a read error on.

**Failed attempt.** A failed read was repeated in blocks of 4 KiB, and a block that failed again counted as damage, unless the node had the only replica of a group. The reproduction passed.
But a temporary error on a majority then [discarded intact replicas](temporary-wal-read-error-loses-writes.md), which is worse, so the change was undone.

**Fix.** After a read error, the node reads the metadata linearizably, and asks for a leader of each of that WAL's buckets that a majority confirms (`PeerQuorumChecker`). Such a leader has every committed entry.
Only if all have one does it delete the WAL and rebuild its replicas. Otherwise it changes nothing, and exits after 10 s with the file's name.

**Second find.** Another tester showed that `EIO` from opening a segment still blocked the start. Opening, sizing and listing now count as reads, unless a permission or the limit on open files is the cause, and an unreadable spare file is ignored.
If the segments cannot be deleted either, their directory is renamed. The leader of a dropped table's bucket now confirms itself too, and a purged table needs none. Six more cases of the test failed before.

**Test.** `UnreadableWalScenarioTest`, which replaces an expected failure of the WAL alone, since a WAL cannot decide this.

**Cost.** One failed read, even a temporary one, rebuilds all replicas of a shard. A WAL with a sole replica keeps the node from starting, since the error may be temporary and no other copy exists; the message says how to give it up.
