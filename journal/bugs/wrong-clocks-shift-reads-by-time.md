# Reads by time follow a majority of wrong clocks

Status: reclassified, not fixed: it is outside the fault model. Each node observes the same as in a run whose clocks were behind and are corrected, or that starts at that time (`ClockScenarioTest.timeFollowsAMajorityOfWrongClocks`). The expected failures named below were replaced by those tests.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** While all clocks are 30 days ahead, a read as of a true time omits the changes written between the jump and that time, with no error. After the correction, such times are refused.
- **Cause:** Timestamps are the [cluster time](../../docs/operations/clocks.md), on which a majority of the reference clocks agrees.
- **Why no complete fix is possible:** The nodes have no other source of the time, and a common jump looks like a suspend of all machines, or like the correction of clocks that were behind. Refusing the times that a jump skips would cover nodes that run through it, but not those that start with wrong clocks. That is untried.
- **Test:** `ClockScenarioTest.timeResolvesWhileAllClocksAreAhead` is expected to fail.
