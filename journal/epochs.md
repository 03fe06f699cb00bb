# A bucket that may have lost changes starts a new epoch

## Problem

After `node remove --lost`, the surviving replica may lack committed changes. Some of them may already be in
history, or with stream readers. Writing on from the survivor's end would reuse their offsets unnoticed.

## Design

The new leader first fences tiering and learns where history ends. Then it commits an epoch entry.

The first idea was to jump to the end of history only if that is beyond the log's end. That misses a case: the
survivor's tail can be entries that never committed, at offsets where history holds other changes. So the
leader compares the checksum ([at first the timestamp](clocks.md)) and the entry boundary of history's last change with its own log. If they differ,
or the log is shorter, all replicas drop their index and hot log and continue from history.

Readers between the end of history and the survivor's end may have seen other changes too, and nothing can
prove that they did not. All readers beyond the end of history therefore fail, not only those beyond the log.

A restored table is the same case with an empty log, so restore needs no mechanism of its own in the bucket.
