# A restore without old history still needed old files

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history.
- **Symptom:** After the loss of an old changelog file, the copy that `--skip-old-history` made borrowed that file, although none of its changes could be read. The restore stayed incomplete and pinned its source, and each audit of the copy failed.
- **Cause:** `HistoryLinker` skipped only whole segments, and a merged segment can hold files from both sides of the newest bases.
- **Fix:** The copy's changelog starts exactly at the bases. Files below them are left out, and a file with changes on both sides is rewritten from the later ones. Each step continues at the copy's tiered offsets, so a restore that an earlier release began still finishes. A copy that is stuck can itself be restored with `--skip-old-history`.
- **Rejected:** Only leaving out files. A bucket's ranges must be contiguous, and a file that one bucket needs can precede the lost one in another.
- **Test:** `DamagedSourceTest.skippedHistoryNeedsNoFileBelowTheBases` fails without the fix.
- **Cost:** Each file with changes on both sides takes a task that rewrites it, instead of a share of a copy task. A restore without the option still copies the expired changes of its oldest segments.
