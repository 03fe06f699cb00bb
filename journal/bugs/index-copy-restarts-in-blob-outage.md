# An index copy starts again if the log was cut and the blob store is down

Status: reclassified as inherent.

- **Found by** a developer (a model) of the [index transfer](../index-transfer.md).
- **Symptom:** An interrupted copy discards its staged ranges instead of resuming. The repeated copy completes.
- **Cause:** A staged range needs the changes since it was copied. Once the peers have cut their logs, only history has them.
- **Why the range cannot be used:** It has the rows as of offset N, and the logs start above N. During the outage no node has the changes between the two, and a peer's index keeps no record of deletes, so the range must be read from a peer again.
  Keeping it would leave the replica without an index for the whole outage, whereas the repeated copy needs no blob store. No answer is wrong either way.
- **Failed attempt:** A replica that never gives up its installed ranges kept the file, but was not ready when the test timed out, since its replay needs history. That is worse than a repeated copy, and was reverted.
- **Possible gains:** Ranges that are newer than the log's start could be kept, which needs the removal of single ranges from the staging area. Or a peer could send the keys and versions of an outdated range, and only the rows that differ, which needs a new transfer format and still reads the whole range on the peer. Both save only time, and are untried.

## Outcome

Any design must read an outdated range from a peer again, which [the manual](../../docs/operations/cluster.md#rebuilding-an-index) now states. `RebuildTest.copiesStagedRangeAgainAfterLogCutWhileBlobStoreIsDown` tests that the copy completes with the right rows.
