# An old disk led the groups of which it was once the only voter

Status: fixed.

- **Found by** an independent tester (a model) of the core.
- **Symptom:** A node was restored from a backup of the time before its cluster grew, and rebooted. It returned old rows and acknowledged 27 writes that it then deleted.
- **Cause:** A sole voter asks only the hosts in its placement, and that came from the same old disk.
- **Fix:** On an unproven disk, a bucket's only replica waits for the controller's metadata. The controller's only replica first asks every node that its metadata or the blob store's registry names (`SoleControllerVerifier`).
- **Test:** `FormerSoleVoterScenarioTest` fails without the fix. The original case passes on real processes.
- **Cost:** After a reboot, a bucket with one replica needs the controller, and a controller with one replica needs the blob store and all nodes. `node confirm-disk` ends either wait.
