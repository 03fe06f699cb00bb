# On full disks, a new leader with a backlog never serves

Status: open.

**Found by.** The simulator; see [full disks](full-disks.md).

**Symptom.** A majority's disks fill during a blob outage, and the leader changes. The bucket stays down after the outage, until a disk has more space.

**Cause.** Only a serving leader tiers. To serve, it must commit its predecessor's entries, which can exceed the followers' reserves. Likewise, a leader whose index cannot flush applies at most 256 KiB, and the controller's reserve is 2 MiB.

**Possible fix.** A replica that does not serve could tier its committed entries. That was not attempted, for lack of time. Lifting the limit on applying lets that leader serve in the simulator, but leaves its memory unbounded.

**Tests.** `ExhaustedResourceScenarioTest.newLeaderFreesFullDisksAlthoughItsUncommittedEntriesExceedTheReserve` and `newLeaderServesAlthoughItsIndexCannotFlushItsBacklog` are expected to fail. The controller's reserve has no test of its own, and the random schedule still avoids these states.
