# One node's wrong clock made scans on S3 fail

Status: fixed.

**Found by** an independent tester (a model) of history. With one node's wall clock two hours behind, most scans failed with status 403, whichever server the client was given.

**Cause.** The node presigned URLs with its wall clock, so they had expired or were not yet valid. The SDK corrects the skew of its own requests, so planning succeeded and no client asked another node.

**Fix.** `S3Clock` follows the `Date` header of the service's responses. If the wall clock differs from it by more than 2 s, a URL is signed with the service's time. The cluster time
would not do: it is unknown without a majority of clocks, and the service judges a URL by its own.

**Test.** `S3BlobStoreTest.urlIsSignedWithTheTimeOfTheService` fails without the fix. **Rerun.** The reproduction passes, so MinIO accepts the signature. Amazon S3 was not tried.

**Cost.** A node with a wrong clock signs each URL twice.
