# A float's exact fraction is stored in DECIMAL as another value

Status: fixed.

- **Found by** an independent tester (a model) of the file formats. Build 4e0750cc has it too.
- **Symptom:** The FLOAT 2500000.25, which is exact in binary, becomes 2500000.20 in DECIMAL(20,2), without an error. The DOUBLE 2^50 + 0.25 loses the same digit.
- **Cause:** `Values.toFixedPoint` uses the binary value only for whole numbers. Otherwise it uses the shortest text, which omits digits of a large value's fraction.
- **Fix:** The binary value counts if the column can hold it and it has at most two digits more than its text. Without the second condition, the FLOAT 1234.56 would become 1234.56005859375 in DECIMAL(38,18).
- **Tests:** `WholeFloatTest.storesExactFractionOfLargeFloat` and `storesExactFractionOfLargeDouble`.
- **Cost:** The literal `2500000.2f` is the same float, so it is stored as 2500000.25 too.
