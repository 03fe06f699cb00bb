# Timestamps in the future hide an outage from a restarted successor

Status: open.

A developer (a model) found it by reading the fix for [missed outages](bug-handover-after-outage-expires-keys.md), and showed it in the simulator.

**Cause.** A restarted replica dates its last entry by its timestamp. After a wrong clock, that stays in the future and dates nothing. Once the replica has known a leader, it assumes that this one served.

**Failed attempt.** Taking every such timestamp for an outage restarted the timeouts at each election, so new keys stayed unknown after a declared loss. Two simulator seeds failed.

**Untried.** Logging the unclamped cluster time with the key clock.

**Test.** `ExpiryScenarioTest.keyOutlastsRestartWhoseFirstLeaderNeverServesWhileTimestampsAreAhead` is expected to fail.
