# Repeated keys expire if the first leader after an outage never serves

Status: fixed.

An independent tester (a model) of the core found it, also on build 4e0750cc. A majority was down for longer than `session.timeout`, while 60 keyed increments were repeated every second.
The node that returned won the election and handed over while it replayed its WAL. All 60 then applied twice.

**Cause.** A leader counted all keys as used if it had known no leader for 20 s. The successor had just known one, although that never served.

**Fix.** The log is the evidence. While keys can expire, a leader logs an entry at least every 10 s, so a gap of 20 s is an outage whatever was elected meanwhile.
The record that restarts the ages is the new leader's first entry, since any other would hide the gap. It also restarts the timeout after a declared loss on every replica, which only the leader had done.

Remembering an outage until a later entry was rejected: a restarted replica of an idle bucket would always remember one, and [keys would outlast rolling restarts](restart-suspends-key-expiry.md).

**Test.** `ExpiryScenarioTest.keyOutlastsOutageWhoseFirstLeaderNeverServes` fails without the fix.

**Cost.** An idle bucket logs a small entry every 10 s until its keys have expired. An outage of 10 to 20 s can also make keys stay up to twice as long.

**A regression.** The first version took a timestamp in the future for an outage, so after a wrong clock every election restarted the timeouts (seeds 62005560 and 62010259 on de00f9b9).
`keysExpireOnTimeAfterFailoverWhileTimestampsAreAhead` shows that. Such an entry now [carries the cluster time](future-timestamps-hide-outage.md) too.
