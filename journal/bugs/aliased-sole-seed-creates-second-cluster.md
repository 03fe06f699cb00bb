# A sole seed created a second cluster if `seeds` spelled its host differently

Status: fixed.

- **Found by** an independent tester (a model) of [the fix for several seeds](drained-seeds-create-second-cluster.md). Build 4e0750cc has it too.
- **Symptom:** With `seeds = localhost:P` and `address = 127.0.0.1:P`, the sole seed lost its disk while its peers ran. It created a second cluster, which acknowledged writes.
- **Cause:** `Joiner` compared the text of the two settings, and so did not look for former peers.
- **Fix:** A node that finds itself behind the only seed's address looks for them before it creates a cluster. Such a seed gets no announcements, so it [needs a readable store](sole-seed-creates-second-cluster.md).
- **Test:** The case of one seed in `NodeLifecycleIT.emptySeedsFindTheirClusterIfSeedsSpellsTheirHostDifferently` fails without the fix. Another tester (a model) showed that a seed which lacked only its metadata waited without end; the case that keeps the identity fails without that correction.
- **Cost:** The first start of such a node takes up to 2 s longer. Like any sole seed, it [can join a cluster that has released its address](single-node-joins-former-cluster.md).
