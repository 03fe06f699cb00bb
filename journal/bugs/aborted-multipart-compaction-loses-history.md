# A compaction whose upload failed was committed

Status: fixed.

**Found** by an independent tester (a model) of the formats. S3 answered one `CompleteMultipartUpload` with status 200 and an empty body, and created no
object. The compaction was committed, collection deleted its inputs, and a scan returned 0 of 6,000 rows.

**Cause.** The SDK returns a response with null fields for that body, and nothing looked for a task's output.

**Fix.**

- A completion without an ETag fails.
- The writer of every changelog file and base reads it back, with all checksums. A task's stored result is reused only after the same check.
- The controller looks for each new file and metadata object before it publishes. If an accepted file has vanished, the nodes tier its changes again.
- Collection looks for the compacted files once more, and keeps the inputs of one that is missing.

Reading the files on the controller was rejected: one node would read all that the cluster writes. [Every deletion](../deletions-in-the-blob-store.md) was then reviewed.

**Tests.** `HedgingS3ClientTest`; `DamagedHistoryTest` (`damagedUploadsFailTheirWriters`, `repeatedTaskRewritesDamagedResult`,
`collectionKeepsInputsOfLostCompactedFile`); `OutdatedBlobStoreScenarioTest` (`uploadsThatLeaveNoObjectAreNotCommitted`, `acceptedFileThatVanishesIsTieredAgain`).
Each fails without the fix, except the case for changelog files of `uploadsThatLeaveNoObjectAreNotCommitted`. The reproduction passes.
Two tests in `HistoryLifecycleTest` forbade or counted all reads of Parquet files, and now exempt the reads of a task's own output.

**Cost.** Every byte that is written to the store is read once more, and a commit makes one HEAD request per new object. This was not measured.
