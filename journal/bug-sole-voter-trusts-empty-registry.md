# A former sole voter led if its blob volume was not mounted

Status: open for a backup that an earlier release wrote, or that has no table.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** The [old disk of a former sole voter](bug-old-disk-of-former-sole-voter.md) still lost 34 writes. On a backup of build 4e0750cc, its controller also led briefly.
- **Cause:** An empty mount point listed no peers. And the verifier released the replica although the metadata that it had just fetched no longer placed the controller there.
- **Fix:** A cluster with tables requires a store that has its identity or tables. Requiring that of a data directory of an earlier release too was tried, and kept an upgraded node of 0.2.0 from serving on an empty mount (`StoreAdoptionIT`). The replica is released only if it is still the sole host.
- **Test:** Two cases of `FormerSoleVoterScenarioTest` fail without the fix. The original case passes on real processes.
- **Cost:** A rebooted sole node [waits without end](bug-sole-node-waits-for-unwritten-identity.md) if it has tables but has never written the identity.
