# One joined file decides the decimal separator of another

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to import and SQL. Build 4e0750cc has it too.
- **Symptom:** A file with `1,5`, concatenated with a file with `1.234`, stored 1234 with exit code 0.
- **Cause:** The inference used the evidence of all rows, across repeated headers.
- **Fix:** Each section between headers that has an ambiguous number must give the same separator by itself. Otherwise the import stops and names `--decimal-separator`.
- **Rejected:** Separating only sections whose headers differ in quotes. Two writers often quote alike.
- **Limit:** A `2.5` in any section still confirms that `1.234` is a fraction. That is the default, and lets the first pass end early.
- **Test:** In `ForeignFileTest`, `infersNoDecimalSeparatorFromAnotherFile` fails without the fix, and `infersTheDecimalSeparatorWithinAJoinedFile` guards what still imports.
- **Cost:** A report that repeats its header needs the option if one page has only ambiguous numbers.
