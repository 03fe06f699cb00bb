# A disk that returned after a declared loss never caught up

Status: fixed.

- **Found by** a developer (a model) who tested the fix for [a wiped survivor](wiped-survivor-blocks-new-log.md).
- **Symptom:** A node starts without its volume, and a dead node is declared lost, so the third node's outdated log starts an epoch. Once the volume is mounted again, its replica never becomes able to lead. After a new log, the node halted with "would overwrite index=1".
- **Cause:** Raft takes a replica's committed entries for a prefix of the leader's log. The returning disk has committed entries that the epoch has replaced.
- **Fix:** A replica on an unproven or outdated disk discards its log if a member's answer shows a committed epoch that the log lacks. It takes no part before all members have answered, and the epoch's quorum has every entry that still counts.
- **Tests:** Two cases of `ReturningDiskScenarioTest` fail without the fix. On real processes the node stayed unready before the fix, and an upgrade recovered it.
- **Cost:** A replica that has missed an epoch and rebooted is copied again, also if its log had no conflict.
