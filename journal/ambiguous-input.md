# Input with two readings

## Numbers

The import learned the decimal separator from the rows read so far, so `1.234` was 1.234 before a row with `2,50`, and 1234 after it.

| Option | Result |
|---|---|
| Refuse every `1.234` | Not built. Most files with three decimals are ordinary. |
| Stop at the first contradiction | Not built. The wrong rows are written by then. |
| Read the whole file at the first ambiguous value | Chosen. A pipe must be copied to a temporary file. |

Dry runs of the CSV file of `bin/time-import`, whose weights have three decimals, alternately on an overloaded machine:

| Version | Seconds |
|---|---|
| 0.2.0 | 7.5, 7.8, 8.1 |
| With the second pass | 14.1, 17.0, 18.9 |
| With `--decimal-separator`, which skips it | 9.3, 10.2, 12.0 |

The wrong guess was that regular expressions made the pass slow; removing two gained nothing measurable. In a profile it has 27% of the
samples, half of them in the CSV parser. The test for a total row had 10%, and was shortened after these runs.

## PostgreSQL's text format

It has no signature, so `DialectDetector` looks for what only one dialect writes, and refuses a file in which doubt changes a value. The
output of PostgreSQL 18 showed two more forms: hexadecimal bytes, and offsets with seconds. A file without backslashes at first stayed CSV, which made its empty
strings null. It is now refused, unless it has something that only a spreadsheet writes.

## Literals

A constant that its column cannot hold was truncated (timestamps), rounded (floats) or refused (integers). It is now rewritten once, in the
client, to a comparison with the neighboring value, which needs no new format and no work per row. Comparing with a float's binary value alone
would make `ratio = 0.1` find nothing, so a float also equals the decimal that it prints as.

Nanoseconds are refused in text, and in keys, where truncation merges rows. A Java value is still truncated, because `Instant.now()` has them.

## Time zones

DuckDB's driver converts a timestamp to local time in the JVM's zone, and then looks up the offset of the wrong instant. It converts the fields
of a struct before any getter runs, so the command sets the JVM's zone to UTC. DuckDB also takes its calendar from the locale.
