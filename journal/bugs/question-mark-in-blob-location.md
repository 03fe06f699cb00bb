# A `?` in the blob location made history unreadable

Status: fixed.

**Found by** an independent tester (a model) of the operator's tools. In a directory `blob?region=eu`, tiering committed, but a read of two files failed as corrupt. With `?` or `#` in an S3 prefix, every commit failed.

**Cause.** `FileSlice.getFileName` removed a presigned URL's query from paths too, so all files shared one cached footer. Iceberg ends an S3 key at either character, so all objects had one key.

**Fix.** A path keeps its question mark, which makes the stored files readable. Such an S3 location, in which no commit ever succeeded, is an invalid setting: the node exits with 2.

**Tests.** `BaseFallbackTest.keepsBaseWhoseFileWasReplaced` and `S3BlobStoreTest.prefixThatWouldGiveAllObjectsOneKeyIsRefused` fail without the fix. **Rerun.** The reproduction passes, also with `--s3`. **Cost.** None.
