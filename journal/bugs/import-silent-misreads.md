# Import swallowed rows, merged keys and stored a header

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** Quotes in tab-separated text joined three rows into one. `4.00638E+12` merged two `DECIMAL(13,0)` keys. A quoted header after a byte-order mark became a row.
- **Cause:** The dialect's detection ignored unpaired quotes; only `INT` and `BIGINT` counted as integers; the quotes after the mark were text.
- **Fix:** Quotes that would join complete records stop the import and name `--dialect`. Scientific notation is refused for `DECIMAL(p,0)` too, and for JSON numbers, which had the same fault. A repeated header is compared without its mark and quotes.
- **Test:** Three tests of `ForeignFileTest` fail without the fix. The original case passes on real processes.
- **Cost:** A tab-separated file with quotes is read once more. A JSON integer such as `1e3` is refused.
