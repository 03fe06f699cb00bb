# A bucket served although a majority had detected its data loss

Status: fixed.

- **Found by** an independent tester (a model) of the core.
- **Symptom:** Two nodes with restored or empty disks and a third that was behind served a bucket without its acknowledged write, and without a new epoch.
- **Cause:** A table that the old metadata lacked counted as new to the node from the second start on, because the loss was known for one process only. And empty disks that got outdated metadata from the third node started the bucket as a new one.
- **Fix:** A loss or an empty directory durably marks the metadata as [rolled back](damaged-metadata-deletes-replicas.md), until the node has reached the controller. Meanwhile no empty replica counts as new, and none starts a group.
- **Test:** Both tests of `KnownLossScenarioTest` fail without the fix. Both original cases pass on real processes.
- **Cost:** Such a node opens its replica of a bucket that has never had a leader only after it has reached the controller.
