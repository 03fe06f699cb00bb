# After the upgrade from 0.2.0, some repetitions count as different writes

Status: fixed.

An independent tester (a model) of the operator's tools found it. A write with the condition `weight >= 0.30000000000000004`, applied by 0.2.0 and repeated after the upgrade, got status 400, which means no effect.

Release 0.2.0 rounded such a constant, and later builds encode an exact comparison, so the fingerprint changed. The leader cannot recover the constant from the new encoding.
If a conditional write does not match a key from before this release, it now gets an unknown outcome, has no effect, and renews the key.

`WriteFingerprintsTest` includes the fingerprint that 0.2.0 computed. The reproduction still exits with 1, because it accepts only the original result. Its output shows status 504, which the guarantees allow.

The cost: a conditional write that really differs also gets an unknown outcome, instead of a rejection, until those keys have expired.
