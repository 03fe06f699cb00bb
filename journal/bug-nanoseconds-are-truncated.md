# A timestamp outside the key loses its nanoseconds silently

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** The Java client acknowledges `00:00:00.123456789`, and a lookup returns `00:00:00.123456`. `import` reads Parquet's UTC nanoseconds likewise.
- **Cause:** `TIMESTAMP` holds microseconds. Only a key with further digits is refused, because two keys could merge.
- **Possible fix:** A refusal would reject nearly every `Instant.now()` on Linux, and storing the digits needs a new column type. Both are untried.
- **Test:** `OpenBugScenarioTest.acknowledgedTimestampKeepsItsNanoseconds` is expected to fail.
