# A float's exact fraction is stored in DECIMAL as another value

Status: no bug. The guarantees say that a float equals the decimal that it prints as.

- **Found by** an independent tester (a model) of the file formats. Build 4e0750cc has it too.
- **Symptom:** The FLOAT 2500000.25, which is exact in binary, becomes 2500000.20 in DECIMAL(20,2), without an error. The DOUBLE 2^50 + 0.25 loses the same digit.
- **Cause:** `Values.toFixedPoint` uses the binary value only for whole numbers. Otherwise it uses the shortest text, which omits digits of a large value's fraction.
- **Undone attempt:** The binary value counted if it had at most two digits more than its text. A tester (a model) of that change read that it stores the price `70000.06f` as 70000.0625, which breaks that guarantee.
- **Test:** `WholeFloatTest.storesFractionOfLargeFloatAsItPrints`.
