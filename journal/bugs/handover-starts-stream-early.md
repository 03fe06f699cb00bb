# During a handover, a stream from a time started before that time

Status: fixed.

- **Found by** an independent tester (a model) of the core, also on build 4e0750cc.
- **Symptom:** While a leader handed a bucket over to a paused follower, `changes --from T` delivered changes from 0.6 s before T, which `scan --as-of T` had too.
- **Cause:** A leader keeps its timestamped proposals out of the log during a handover, and appends them if that times out. The [earlier fix](stream-from-time-starts-early.md) looked only at the log, and took the bucket for idle.
- **Fix:** The leader's unapplied proposals count as well.
- **Other places, by reading:** As-of reads, restores and `NAME@TIME` wait for an applied entry with a later timestamp, which follows all deferred ones. Flink's watermarks and the check of the tiering lag use end offsets, and so concern only committed changes.
- **Test:** `StreamTimeScenarioTest.streamFromTimeStartsAfterEarlierChangesThatAHandoverDefers` fails without the fix. The original script passed in 3 of 3 runs; it had failed in 6 of 7.
- **Cost:** A stream from a very recent time waits for the end of a handover.
