# Import stored `1 234,560` as 1234560

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** That value, and then every ambiguous one of its column, was stored a thousand times too large, with exit code 0.
- **Cause:** One number could mix its group separators, so the comma counted as one.
- **Fix:** A number groups its digits either with the comma or point, or with spaces and apostrophes.
- **Test:** `ForeignFileTest.readsThreeDecimalsAfterDigitGroups` fails without the fix. The original case passes on real processes.
- **Cost:** A number such as `1,234 567` is refused.
