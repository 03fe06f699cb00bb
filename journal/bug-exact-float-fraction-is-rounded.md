# A float's exact fraction is stored in DECIMAL as another value

Status: open.

- **Found by** an independent tester (a model) of the file formats. Build 4e0750cc has it too.
- **Symptom:** The FLOAT 2500000.25, which is exact in binary, becomes 2500000.20 in DECIMAL(20,2), without an error. The DOUBLE 2^50 + 0.25 loses the same digit.
- **Cause:** `Values.toFixedPoint` uses the binary value only for whole numbers. Otherwise it uses the shortest text, which omits digits of a large value's fraction.
- **Possible fix:** Use the binary value whenever its scale fits the column. This is untried.
- **Workaround:** Use a decimal type in the file, or `BigDecimal`.
- **Tests:** `WholeFloatTest.storesExactFractionOfLargeFloat` and `storesExactFractionOfLargeDouble` are expected to fail.
