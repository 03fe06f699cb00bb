# A large whole float was stored as another integer

Status: fixed.

- **Found by** an independent tester (a model) of the clients.
- **Symptom:** 2^60 as a `double` was stored in `BIGINT` as 1152921504606847000.
- **Cause:** The conversion went through the shortest text that identifies the value. Guards and filters on such columns did the same.
- **Fix:** A whole value converts with all its binary digits. A fraction still converts as it prints.
- **Test:** `WholeFloatTest` fails without the fix. The original case passes on real processes.
- **Cost:** `1e23` is now 99999999999999991611392, which is that double's value.
