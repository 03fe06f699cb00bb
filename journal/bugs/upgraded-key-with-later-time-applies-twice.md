# A key of 0.3.0 that states a later time applied twice after the upgrade

Status: fixed, never released.

**Found** by an independent tester (a model), who killed a loaded 0.3.0 cluster, opened it with 0.4.0 and repeated keys of five forms.
Of 297 acknowledged keys of the form `TIME/NAME` whose time was 100 s after their use, 291 were refused instead of answered. Of 50 that were repeated once that time was near, all applied again.

**Cause.** 0.3.0 accepted any text. The conversion assumed that no key states a time over a minute after its last use, and a search skips the segments that do not cover the key's time.

**Fix.** Every search reads the filters of the converted segments, until they expire.

**Test.** `IdempotencyTableTest.keyOfRelease030IsFoundWhateverTimeItStates`.

**Limit.** A stored key is a hash, so its time is unknown, and the horizon cannot cover a time that is later than its expiry.
