# After the upgrade from 0.2.0, the repetition of an applied write with nanoseconds gets 400

Status: fixed.

An independent tester (a model) of sessions and idempotency keys found it. Release 0.2.0 applied a keyed HTTP write whose `TIMESTAMP` had nanoseconds. After the upgrade, the unchanged repetition got 400, which means no effect, instead of the stored result or 504. A caller that corrects the value and takes a new key applies the write twice.

**Cause.** The gateway refused the value before the key was looked up.

**Fix.** The gateway truncates such a keyed write as 0.2.0 did, and sends it as a mere repetition, which gets a stored result but is never evaluated. Without a stored result, the request gets its 400 and the key stays unused.

**Test.** `HttpRepetitionIT.timestampWithNanosecondsIsRejectedUnlessItRepeatsTruncatedWrite` replaces the simulated test. It stores the truncated write with the current build.

**Cost.** That 400 needs the bucket's leader. One reserved value of `ageMillis`.
