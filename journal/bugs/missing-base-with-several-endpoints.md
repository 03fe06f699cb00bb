# With several S3 endpoints, a missing base failed scans

Status: fixed.

**Found by** an independent tester (a model) of history. With eight endpoints and one deleted base file, five of six scans failed with status 404 instead of replaying the changelog.

**Cause.** A base counts as missing after two consecutive failures of the same file. The comparison included the URL's host, which rotates with each plan.

**Fix.** `BaseFallback` compares the object's name. `FooterCache` keeps the whole URL as its key, where a miss costs only a request.

**Test.** `BaseFallbackTest.excludesBaseThatIsMissingAtTwoEndpoints` fails without the fix. **Rerun.** The reproduction passes. **Cost.** None.
