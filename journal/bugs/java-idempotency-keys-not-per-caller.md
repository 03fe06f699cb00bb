# The Java client's idempotency keys are shared by all callers

Status: fixed.

An independent tester (a model) found it. Two callers used the same order number as their key. Both got `Applied[offset=0]`, and only one write applied. One caller's Java write, repeated over HTTP, applied twice.

Only the HTTP gateway added the caller to a key. The shard now derives the id from the key's hash and the connection's caller, and only a node may name another caller.
A key from an earlier release is still found under its old id, and stays shared until it expires, since its owner is unknown.

`KeyIdsTest` and `SessionEpochTest.keyOfEarlierReleaseIsFoundByItsUnscopedId` use the new header, so they were not run without the fix. The reproduction passes. The cost is 8 B and one SHA-256 for each keyed run, in transport version 3.
