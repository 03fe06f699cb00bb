# A timestamp outside the key loses its nanoseconds silently

Status: reclassified, not fixed: microseconds are the type's documented precision, as in PostgreSQL and Iceberg, and lookups, streams and history agree on the value (`timestampIsStoredToTheMicrosecond`). The expected failures named below were replaced by those tests.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** The Java client acknowledges `00:00:00.123456789`, and a lookup returns `00:00:00.123456`. The same loss in `import` is [fixed](import-truncates-parquet-nanoseconds.md).
- **Cause:** `TIMESTAMP` holds microseconds. Only a key with further digits is refused, because two keys could merge.
- **Failed attempt:** `Values.convert` refused further digits in every column. On a real node, it rejected 997 of 1,000 writes of `Instant.now()`, which the manual of build 4e0750cc allows: "nanoseconds are dropped from a value". Text is refused, because its writer chose each digit; an `Instant` does not show whether its digits matter.
- **Why it stays:** The digits cannot be stored either. Eight bytes of nanoseconds cover only the years 1677 to 2262, and Iceberg's format version 2 has no such type, so history would differ from lookups. The client truncates before it sends, so all three views agree.
- **Test:** `OpenBugScenarioTest.acknowledgedTimestampKeepsItsNanoseconds` is expected to fail.
