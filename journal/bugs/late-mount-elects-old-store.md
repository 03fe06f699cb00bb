# One node with the old location won while the new volume was not mounted

Status: fixed.

**Found** by an independent tester (a model) of the blob store's fixes. After a move of the store, one of three nodes kept the old `blob.location`, and the new volume appeared 20 s late.
The old location took about 25,000 changes, and the new one then counted as outdated.

**Cause.** A node that could not use its store abstained from the vote on the [generation](outdated-store-takes-commits.md), so the leader won by 1 to 0.

**Fix.** The request names the leader's location. A node with another one votes against the leader unless it finds the generation within 1 s. Different paths to one volume therefore still work.

**Not detectable.** If the locations are equal and only the volumes or S3 endpoints differ, a node without a store still abstains: that is also how an outage looks that spares one node.

**Test.** `GenerationVoterTest` fails without the fix. The reproduction passes.

**Cost.** If one of three controller nodes is down, and another has a different location that it cannot use, history waits.
