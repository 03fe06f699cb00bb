# `import` stored `1,234E+03` a thousand times too large

Status: fixed.

- **Found by** an independent tester (a model) of the clients and connectors. Build 4e0750cc has it too.
- **Symptom:** Without an option, `1,234e-05` was stored as 0.01234, and made `7,125` in its column 7125. With `--decimal-separator comma`, `1.500e-03` was stored as 1.5.
- **Cause:** The syntax allowed digit groups in a mantissa, and the decimal point was tried first.
- **Fix:** A single point or comma directly before three digits and an exponent is never a group separator. A mantissa with both separators, or with several groups, has one reading and is read as before.
- **Tests:** In `AmbiguousInputTest`, two cases of `readsTheSameValuesInEveryRowOrder` and both of `refusesTheOtherDecimalSeparatorBeforeAnExponent` fail without the fix.
- **Cost:** A file that means 1234e-05 by `1,234e-05` is now read with a decimal comma, or refused with `--decimal-separator point`. We know of no program that writes that.
