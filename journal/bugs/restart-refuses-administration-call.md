# A call that overlapped a restart of the controller was refused

Status: fixed.

Found by the promise check.

**Symptom.** A drop or `table set` from the command line was refused, because its table "may have been created after this call began".

**Cause.** A replica dated each change by the time at which it applied it, so a replay made all of them look new.

**Fix.** Each logged age now has the metadata version that its leader had applied. Two ages never differ by more than the true time, so a version that is older than the call's wait by that measure preceded the call.
The age excludes the time without a leader, so a change within 10 s plus that wait still has an unknown order, and refusing the call is the only safe answer. So it is for a wait beyond the 64 ages that are kept.

**Test.** `LateCallScenarioTest.callsWithoutAnOpenTableWaitThroughARestartOfTheController` failed before the fix. There is no other reproduction.

**Cost.** The age's format has version 2.
