# After one busy bucket, each later bucket of a file got its own row group

Status: fixed.

- **Found by** an independent tester (a model) of the file formats. It is a regression of 6558ea93, and no release has it.
- **Symptom:** A table with 51 columns and 1,000 buckets, three of them busy, was tiered as 922 row groups and 12.2 MB instead of 6 row groups and 199 kB. No wrong result was seen.
- **Cause:** `RowGroupWriter.appendCount` estimates the input size of the open row group, but was never reset. Once it reached the threshold, every bucket ended a row group.
- **Fix:** `writeGroup` resets it. The format is unchanged.
- **Test:** `RowGroupWriterTest.smallBucketsShareRowGroupAfterBucketWithEncodedPages` gets 100 row groups without the fix, and 2 with it.
- **Rerun:** The reproduction gives 1 file, 6 row groups and 209 kB.
- **Cost:** None; one counter is reset per row group.
