# Import drops the nanoseconds of Parquet timestamps silently

Status: fixed.

- **Found by** a developer (a model), and at first documented as a limit, together with [the Java client's](nanoseconds-are-truncated.md).
- **Symptom:** Outside the key, UTC nanoseconds and `INT96` were stored to the microsecond with exit code 0, although the same value in CSV stops the import. As a key, such a column needed `--truncate-timestamps` even if it had only whole seconds, as pandas and Spark write them.
- **Cause:** DuckDB truncates both types when it reads them, so the import never saw the digits.
- **Fix:** DuckDB reads a private copy that declares them as integers and bytes. The import stops only at a value that has digits below a microsecond, and names the option.
- **Test:** `ForeignFileTest.dropsNanosecondsOnlyOnRequest`. It replaces a test that expected the refusal of every `INT96` key.
- **Cost:** Such a file is copied to the temporary directory, except one with only `INT96` if `--truncate-timestamps` is given.
