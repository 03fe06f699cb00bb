# A wiped seed took itself for a founder

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery, by reading.
- **Symptom:** A rebooted seed with an empty disk gets the cluster's first metadata from a seed that has been down since. Its only replica of [a bucket whose leader the controller missed](unreported-bucket-restarts-empty.md) then serves as empty.
- **Cause:** `Joiner` took metadata of version 1 as proof that the cluster was being founded.
- **Fix:** That holds only if every seed has answered. Otherwise the node records a possible loss.
- **Test:** `KnownLossScenarioTest.emptyDiskThatGetsTheFirstMetadataFromOutdatedSeedDoesNotStartBucket` fails without the fix.
- **Cost:** A founder that joins while a seed is down has the file `data-loss`, which matters only until it has reached the controller.
