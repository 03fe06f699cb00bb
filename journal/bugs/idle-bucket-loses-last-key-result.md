# The last idempotency keys of an idle bucket become unknown after a declared loss

Status: ended. Outcome: right.

- **Found by** the simulator's seed 31000561: "key 30 became unknown although its entry survived".
- **Cause:** If history replaces a survivor's log, only the results that a commit record covers are kept. A leader added that record only to an entry that had other records. In the seed, wrong clocks made the bucket refuse all new keys for two seconds, so the last key had none when the survivor was cut off. Any idle bucket had the same gap, for an unlimited time. No write applied twice.
- **Fix:** A leader, also a new one, proposes the record in an entry of its own if no write has carried it within 0.5 to 1 s. The checker is unchanged.
- **Cost:** At most two small entries per second for each bucket that gets keyed writes, and none while writes follow each other within 0.5 s.
- **Test:** `IdempotencyScenarioTest.lastResultOfIdleBucketSurvivesLossOfMajority` fails without the fix, with and without a restart.
