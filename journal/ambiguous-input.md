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

## Import throughput

`bin/time-import`, in rows/s, alternately on a separate, somewhat noisy 32-core machine. CSV was not captured.

| Format | 0.2.0 | With these checks (123ef22) |
|---|---|---|
| JSON Lines | 447k, 521k | 395k, 295k, 289k |
| Parquet | 323k (noisy), 722k, 794k | 681k, 591k, 601k |

The wrong guess was a second pass: neither file gets one, because its numbers are not strings. Profiles showed small costs per value instead.
The import now caches the columns of JSON fields and inferred separators, and checks timestamp precision without allocating. CSV detected its
dialect three times, each time by reading the whole file, and now does so once.

The same files, alternately on a shared 32-core machine with a load average of 9 to 29. Cells give rows/s, then the command's CPU seconds.

| Format | 0.2.0 | Before these changes | After, except the separator cache |
|---|---|---|---|
| CSV | 361k, 395k, 386k; 15.3, 15.1, 15.1 | 214k, 234k, 251k; 22.8, 21.0, 19.4 | 251k, 258k, 288k; 20.5, 19.7, 17.7 |
| JSON Lines | 413k, 389k, 396k; 14.3, 15.0, 13.9 | 313k, 311k, 363k; 16.2, 16.2, 15.3 | 406k, 393k, 439k; 14.0, 14.2, 12.9 |
| Parquet | 610k, 664k, 718k; 27.4, 24.6, 25.5 | 592k, 630k, 622k; 27.5, 25.8, 27.0 | 664k, 575k, 620k; 25.9, 25.0, 27.8 |

The separator cache and a cheaper test for a total row addressed 10% of the main thread's samples, but gained nothing measurable. With them,
at a load average of 13 to 17, CSV gave 213k, 219k and 214k (23 CPU seconds) against 290k, 301k and 294k (19) for 0.2.0.
**CSV remains about 27% slower than in 0.2.0, and below its target of 300k on this machine.** The two searches of the file have 11% of the
samples; the rest of the difference is unexplained.
