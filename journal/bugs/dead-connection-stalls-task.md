# A history task on a connection that is dead in one direction is never reassigned

Status: fixed.

An independent tester (a model) of the fixes to connections found it. The replies on one control connection were dropped, and `table restore` hung with a healthy status. Build 4e0750cc did so with three storage nodes.

**Cause.** The dispatcher pings a node while its task runs. A silent connection takes no further calls, so the ping succeeded on a new one, while the task's reply could never arrive. Audits and copies of hot logs made the same assumption.

**Fix.** A retired connection pings by itself every 5 s while it has calls. If nothing arrives within 20 s, it closes, and its calls fail.

**Test.** The last assertion of `PartialLinkScenarioTest.callAvoidsConnectionThatHasAnsweredNothingForSeconds` fails without the fix.

**Cost.** A call to a node that is paused for 30 s can get an unknown outcome before its own timeout.
