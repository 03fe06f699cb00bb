# After the upgrade from 0.2.0, the repetition of an applied write with nanoseconds gets 400

Status: open.

An independent tester (a model) of sessions and idempotency keys found it. Release 0.2.0 applied a keyed HTTP write whose `TIMESTAMP` had nanoseconds. After the upgrade, the unchanged repetition got 400, which means no effect, instead of the stored result or 504. A caller that corrects the value and takes a new key applies the write twice.

`Values.checkTimestampPrecision` refuses the value in the gateway, before the key is looked up. A fix could look the key up before refusing.

Truncate timestamps to microseconds before the upgrade, and keep the key of a pending write.

`ExpiryScenarioTest.repetitionOfWriteWithTruncatedTimestampIsNotRejected` is expected to fail. It stores the truncated write with the current build and makes the calls of `WriteRoutes` on a simulated client. A fix in the HTTP layer, or only for legacy fingerprints, must adapt it.
