# A rebooted sole replica waits for the controller or the blob store

Status: reclassified as inherent; it is in the fault model.

- **Found by** a developer (a model) who compared the [fix for old disks of sole voters](old-disk-of-former-sole-voter.md) with the promises of build 4e0750cc.
- **Symptom:** That build promised that restarts continue without a controller majority, that lookups continue in a blob outage, and that a bucket serves after a power loss once its replicas are up. A rebooted bucket with one replica now waits for the controller, and a rebooted sole controller for the blob store and all nodes. Process restarts, and groups with more replicas, are unaffected.
- **Cause:** That fix.
- **Why no fix is possible:** The disk and memory are the same after a power loss, and after a restore of a backup from just before it. In the second case the group may have moved to other nodes since, which only the controller or the blob store can name. A node that reaches neither must either wait in both cases or lose writes in the second.
- **Checked again:** The disk cannot say that the cluster never grew, since a backup from before that says the same. Inode numbers or creation times would expose a copy of the files, but not a volume's snapshot, so trusting them would bring the lost writes back. So would a timeout, for a node that is cut off.
- **Workaround:** Run `lodestar node confirm-disk ID`.

## Outcome

The wait is the refusal, and the log and the status name the command that ends it. `FormerSoleVoterScenarioTest.onlyNodeServesAfterRebootDuringBlobOutageOnceItsDiskIsConfirmed` asserts both.
