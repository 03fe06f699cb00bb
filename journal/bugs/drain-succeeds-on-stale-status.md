# `node drain` succeeded while the node had a replica

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** After a restart of the cluster, a node that did not know the drained one answered, and the command exited with 0.
- **Cause:** It accepted a status without a controller, which comes from metadata of any age.
- **Fix:** Only the status of the controller's confirmed leader ends the wait.
- **Test:** `DrainWaitTest` fails without the condition. The original case passes on real processes.
- **Cost:** None.
