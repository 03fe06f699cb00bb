# The entry that starts an epoch hides an outage, and repeated keys apply twice

Status: fixed.

An independent tester (a model) of the [detection of outages](handover-after-outage-expires-keys.md) found it, also on build 4e0750cc. A node was declared lost during a blob outage, so the epoch waited for longer than `session.timeout`. 20 of 60 timely repetitions then applied again.

**Cause.** The epoch's entry precedes the serving leader, which therefore saw no gap in the log. Only an epoch that may lack entries restarted the keys' ages.

**Fix.** Every epoch restarts them.

**Test.** `SessionEpochTest.epochOnCompleteLogRestartsTheAgesOfKeys` fails without the fix. Four attempts at a simulator scenario passed without it, and were dropped.

**Cost.** After any declared loss, keys stay up to twice as long.
