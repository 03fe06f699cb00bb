# A forgotten node blocked the sole survivor after each reboot

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to recovery.
- **Symptom:** The survivor of a forced recovery waited without end for a node that it had never known.
- **Cause:** The [wait for all registered nodes](old-disk-of-former-sole-voter.md) caused it, because nothing removed an entry of the registry.
- **Fix:** After a declared loss, the controller's nodes delete the entries that current metadata lacks. Only the log, not `node list`, suggests `confirm-disk` during that wait.
- **Test:** `KnownLossScenarioTest.soleSurvivorDoesNotWaitForForgottenNodeAfterReboot` fails without the fix. The original case passes on real processes.
- **Cost:** One listing per start of a controller's node, in a cluster that has lost a node.
