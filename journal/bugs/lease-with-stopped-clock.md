# With `lease=use`, a leader served a stale row

Status: fixed.

- **Found by** an independent tester (a model) of recovery.
- **Symptom:** A leader that was suspended with its clock returned a row that its successor had overwritten.
- **Cause:** A lease rests on a clock, and no clock is certain to run.
- **Fix:** The mode is removed, and the setting is refused with its upgrade step.
- **Test:** `LeaseScenarioTest.refusesTheSetting` fails without the fix. The original case can no longer start its nodes. Two tests of the lease itself are gone, and the simulator's seeds that drew it run without it.
- **Cost:** Clusters that used it pay one round trip between nodes per lookup.
