# Several seeds with empty disks created a second cluster beside the running one

Status: fixed. [A related case](empty-seeds-miss-stopped-cluster.md), in which no other member can be reached, is open.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** The three seeds of a cluster of six were drained or removed, and started with empty disks. They created a second cluster, which acknowledged writes, so one key had two rows. A restarted member of the first cluster exited.
- **Cause:** Only a sole seed read `members/` and listened for announcements. Several seeds asked only each other.
- **Fix:** Before it creates a cluster, the first seed listens for 2 s, and asks the members that have announced themselves and those of each cluster that lists a seed's address. It joins a cluster in which most seeds are members, or whose nodes name all of them in `seeds`.
  A cluster that has removed the seeds and runs with other `seeds` is ignored, so its former machines can form a new one in the same store. If the store cannot be listed within 5 s, only the announcements count.
- **Recovery:** Two existing clusters cannot be merged. Export the second one's tables, start the first one's members while the seeds are stopped, and start the seeds with empty disks again.
- **Tests:** In `EmptySeedsTest`, `seedsRejoinTheirRunningCluster` (with an available, a failing and an unmounted store), `seedsRejoinAfterShortPartition` and `removedSeedsCreateNoClusterWhileMembersUseThemAsSeeds` failed without the fix. The other passing tests there cover first starts that must still create a cluster. The tester's script passes, with drained and with removed seeds.
- **Regressions of this fix,** found by another independent tester (a model): a new cluster with one removed seed's address, and a standalone node at the removed first seed's address, joined the running cluster and wrote into it.
  The first version accepted one address in common with a node's outdated `seeds`, and announced to a removed seed. The tester also showed that it missed the cluster if `seeds` had `localhost` and `address` had `127.0.0.1`.
  `seedsFormNewClusterIfRunningClusterStillNamesOnlyOneOfThem`, `standaloneNodeAtAddressOfRemovedFirstSeedFormsItsOwnCluster` and `NodeLifecycleIT.emptySeedsFindTheirClusterIfSeedsSpellsTheirHostDifferently` fail without those corrections.
  A third tester showed the same for a new cluster on one stopped member's address, and a fourth that requiring all seeds to be members missed the cluster if one had a new address. A majority now decides.
  `seedsFormNewClusterIfOnlyOneHasTheAddressOfAStoppedMember` and `seedsRejoinIfOnlyOneIsNoMember` fail with those two earlier rules. Seeds of which most have new addresses still create a cluster.
- **Cost:** A standalone node at the address of a stopped first seed takes over that member, as it does for a sole seed. Seeds that all have removed seeds' addresses, and the store or a copy of it, join the old cluster until its nodes have restarted with other `seeds`. A new cluster forms no sooner than 2 s after its first seed has started. It takes up to 5 s longer per attempt if the store hangs, and about 10 s longer if former peers are off. The first seed receives up to 32 small calls a second from nodes that are not seeds.
