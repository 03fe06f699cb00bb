# A repetition with its conditions in another order counts as a different write

Status: fixed.

An independent tester (a model) of the clients found it. An applied HTTP write, repeated with `if` and `if_exists` swapped, got status 400, which means no effect.

The fingerprint hashed the conditions in the order of the JSON fields. It now sorts them, which also covers Java's guards. New fingerprints are even, and old ones odd.
For an old one, the leader computes the old hash in each order of the three fields, so stored keys keep their results.

`WriteFingerprintsTest` includes a fingerprint that build 4e0750cc computed. It uses the new comparison, so it was not run on that build. The reproduction passes. The fix is part of transport version 3.

**Cost.** The conditions of a keyed write are sorted, and the repetition of a key of an earlier release is hashed up to six times. Neither was measured.
