# Recovering from a damaged base

## Problem

A base only caches a replay, but every reader treated it as the sole source. One missing base failed scans, restores and all later bases of the up to 256
buckets in its task. A restore copied bytes unchecked, so a flipped bit gave a table that never served.

## Options

| Option | Outcome |
|---|---|
| The planning node verifies a base | A base can have tens of gigabytes, and a plan must take milliseconds. |
| Readers wait for a repair | A repair needs the controller, which cold reads otherwise do not. |
| The reader excludes the base and plans again; the repair runs in the background | Chosen. Versions ascend within a bucket, so the reader resumes at the next version. |

An expired URL and a collected base look like a missing file. A client therefore excludes a missing base only when a new plan fails on the same file. The
repair verifies the base itself, so a wrong report costs one read.

A restore verifies the copy instead of the bytes in transit. That costs a second read, and also covers the upload. The source is verified only
after a failure, to name the right file.

Expiry would turn recoverable damage into a loss, because nothing may have read a base since it was written. It therefore verifies each base before it
removes the changes below it. That reads each such base once more, in tasks beside compaction.
