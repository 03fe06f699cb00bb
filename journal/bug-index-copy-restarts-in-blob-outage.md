# An index copy starts again if the log was cut and the blob store is down

Status: open.

- **Found by** a developer (a model) of the [index transfer](index-transfer.md).
- **Symptom:** An interrupted copy discards its staged ranges instead of resuming. The repeated copy completes.
- **Cause:** A staged range needs the changes since it was copied. Once the peers have cut their logs, only history has them.
- **Possible fix:** Copy only the ranges that are older than the log's start again, or keep them until history is readable. Both are untried.
- **Test:** `RebuildTest.keepsStagedRangeAfterLogCutWhileBlobStoreIsDown` is expected to fail. `keepsStagedRangeAfterLogCut` passes without the outage.
