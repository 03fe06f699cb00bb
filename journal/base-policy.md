# When a bucket gets a new base

## Problem

A base was due when its changes numbered 1 to 1.5 times its rows, or after an hour per million rows. The test at 2 PB gave a row of a base the 35 B of a change, and so showed
1.05 bytes of bases per tiered byte. A row takes about 110 B, because it does not compress like the repeated updates of hot keys.

## Options

`BaseCostTest` runs the real policy and commits on simulated sizes: 4,000 buckets, days 120 to 480. A scan's cost is its bytes, in units of one base.

| Policy | 4 TB a day, 900 billion rows (200 TB) | 0.4 TB a day, 200 billion rows | Current scan at 200 TB: mean; highest | As-of scan |
|---|---|---|---|---|
| Before | 2.82 of the tiered bytes | 24.4 | 1.15; 1.40 | 1.54; 2.26 |
| The changes also have 1 to 1.5 times the base's bytes; an hour per 50,000 rows | 0.75 | 1.32 | 1.61; 2.44 | 1.61; 2.38 |
| The same, and no refresh by age above a million rows (chosen) | The same | Below 1 (the test now has 100 billion rows) | The same | The same |

**Wrong guess:** that the rule by age caused the excess. It does at low rates. At 4 TB a day the rule by count alone writes 2.8 times the tiered bytes.

As-of scans barely change, because pruning already dropped most old bases. Current scans read 40% more bytes, and decode up to 4.7 changes per row instead of 1.5.
Half of the tiered bytes would need twice the bytes of a base, and scans of up to four bases; that was not built.

## What remains

- A table that only inserts writes each base larger than its changes, up to twice. The metadata does not count inserts, so the policy cannot skip those bases.
- A bucket of at most a million rows may rewrite 50,000 rows an hour for a single change. That keeps its scans to few files.
- A head from before format version 5 lacks the size of its bases, so each bucket's first new base follows the count alone.
