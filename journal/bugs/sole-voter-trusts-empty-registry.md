# A former sole voter led if its blob volume was not mounted

Status: fixed; the case is refused.

**Outcome.** A sole controller on an unproven disk now always requires a store that it recognizes, and otherwise waits and names `node confirm-disk` in its log. The exception for clusters without tables went with [the announcements](../cluster-init.md) and the file `creation`. Without that file, the expected failure had the same steps as `FormerSoleVoterScenarioTest.backupWithoutTablesWaitsForUnreachablePeersWithoutBlobStore`, which remains.

The rest of this entry describes release 0.3.0.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** The [old disk of a former sole voter](old-disk-of-former-sole-voter.md) still lost 34 writes. On a backup of build 4e0750cc, its controller also led briefly.
- **Cause:** An empty mount point listed no peers. And the verifier released the replica although the metadata that it had just fetched no longer placed the controller there.
- **Fix:** A cluster with tables requires a store that has its identity, its record of creation or one of its own tables, whichever release wrote the disk; at first any table counted, so another cluster's store passed. A cluster without tables requires the same at the location of its creation, which the file `creation` names. Elsewhere it listens for its peers for 2 s instead. The replica is released only if it is still the sole host.
- **What remains:** A node without tables may change its `blob.location`, and every new container has an unproven disk. If no peer reaches a backup with another or no stored location, it sees exactly that, as [an empty sole seed](sole-seed-creates-second-cluster.md) sees a first start.
- **Test:** Five cases of `FormerSoleVoterScenarioTest` failed before the fixes. `backupWithoutTablesWaitsForUnreachablePeersAtUnknownBlobLocation` is the expected failure.
- **Cost:** An upgraded sole node that has rebooted [waits](rebooted-sole-replica-waits.md) for its blob volume too. A rebooted sole node without tables whose store was emptied needs `node confirm-disk`.
