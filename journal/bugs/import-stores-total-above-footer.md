# A total above a footer is imported

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to import and SQL, as a lead.
- **Symptom:** `Total,1` and a last line `Page 1,` became rows, with exit code 0.
- **Cause:** Only the last row could be a total.
- **Fix:** The import stops at a total that only rows with one value follow, unless it has `--total-row import`.
- **Rejected:** Skipping the footer with `--total-row skip`. It is also a valid row with nulls.
- **Test:** `ForeignFileTest.stopsAtATotalAboveAFooter` fails without the fix.
- **Cost:** The user must delete those lines.
