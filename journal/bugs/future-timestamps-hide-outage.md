# Timestamps in the future hide an outage from a restarted successor

Status: fixed.

A developer (a model) found it by reading the fix for [missed outages](handover-after-outage-expires-keys.md), and showed it in the simulator: a key expired although its repetitions had failed in an outage, and the next one applied again.
A second developer (a model) showed the same for clocks that disagree after the outage.

**Cause.** A restarted replica dated its last entry by its timestamp. After a wrong clock, that stays in the future and dates nothing, and neither does an unverified cluster time, which is only a lower bound. Once the replica had known a leader, it assumed that this one served.

**Failed attempt.** Taking every such timestamp for an outage restarted the timeouts at each election, so new keys stayed unknown after a declared loss. Two simulator seeds failed.

**Fix.** While timestamps are unreliable, each entry also carries the verified cluster time, by which a new leader dates it. A leader that lacks that record or a verified time assumes an outage.
The bucket's state does not store the time, since the next entry follows within 10 s.

**Tests.** `ExpiryScenarioTest.keyOutlastsRestartWhoseFirstLeaderNeverServesWhileTimestampsAreAhead` and `…WhileClocksDisagree` fail without the fix.

**Cost.** Record kind 17 in entry format 5, which adds 9 B to an entry while timestamps are unreliable. Each election without a verified time restarts the timeouts of keys, including that after a declared loss.

**Limit.** If a majority's clocks are set back by the outage's length, to within 20 s, while all replicas restart, the outage leaves no trace. Its repetitions then count as [unreached](unreached-repetition-applies-twice.md).
