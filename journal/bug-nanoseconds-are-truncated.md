# A timestamp outside the key loses its nanoseconds silently

Status: open.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** The Java client acknowledges `00:00:00.123456789`, and a lookup returns `00:00:00.123456`. `import` reads Parquet's UTC nanoseconds likewise.
- **Cause:** `TIMESTAMP` holds microseconds. Only a key with further digits is refused, because two keys could merge.
- **Why it stays:** A refusal would reject nearly every `Instant.now()` on Linux, which programs that follow the manual write. The digits cannot be stored either: Iceberg's format version 2 has no timestamp with nanoseconds, so history would differ from lookups.
- **Test:** `OpenBugScenarioTest.acknowledgedTimestampKeepsItsNanoseconds` is expected to fail.
