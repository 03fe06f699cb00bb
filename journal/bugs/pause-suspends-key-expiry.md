# A pause of one node suspends the expiry of idempotency keys

Status: fixed.

An independent tester (a model) of the operator's tools found it. Under a keyed load at 80% of the limit, a bucket's leader was paused for 12 s, and regained the bucket from the leader that had served meanwhile.
No key expired for a whole `session.timeout`, and 73,600 of 368,000 writes were refused.

**Cause.** The fix for [paused majorities](paused-majority-expires-keys.md) restarted all timeouts if the new leader had stalled within 20 s, even if no repetition could have failed for lack of a leader.

**Fix.** Each replica notes gaps of 5 s between the cluster times of the entries that it applies. A new leader ignores its own stall if it has applied no such gap for 30 s, and the last entry is under 5 s old.
An entry without a known time counts as a gap, and so does a restart or a snapshot. The restart after [a real outage](outage-suspends-key-expiry.md) remains.

**Tests.** `ExpiryScenarioTest.keysExpireOnTimeIfPausedLeaderRegainsBucketThatAnotherServed` fails without the fix. `keyOutlastsShortPauseDuringWhichNoLeaderServes` fails if every stall is ignored.
Only `EntryGapsTest` covers a gap that a recent entry follows: a scenario for it also passed without that check, and was dropped. In the reproduction, none of the 368,000 writes fails.

**Cost.** No format changes. A pause of a majority leaves no gap if their clocks are also set back by its length, to within 5 s.
