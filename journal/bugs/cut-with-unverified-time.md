# A cut gets a lower bound of the time as its upper bound

Status: fixed.

- **Found by** the simulator, in seed 41006786 on `74c77ecf`.
- **Trigger:** A restarted node leads the controller and requests a cut before a majority of clocks has agreed.
- **Symptom:** The cut's timestamp is earlier than its changes. A restore as of a time between the two chooses that cut, and is refused because it "has changes after the requested time".
- **Cause:** An unverified cluster time is only a lower bound, and 0 at first. `CutGroups` took it as the upper bound of the cut's timestamps. A restore of a live table did the same for the time before which the copy has no cut.
- **Fix:** Without a verified time, both take the latest tiered timestamp of their tables. Waiting for the time instead would stop cuts, and with them retention, for as long as the clocks disagree.
- **Tests:** Both tests of `UnverifiedClockCutScenarioTest` failed before the fix.
- **Cost:** Such a cut is discarded if one of its tables is removed before it is tiered. The next request replaces it.
