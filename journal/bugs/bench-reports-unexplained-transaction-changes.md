# The benchmark finds changes that no unknown transaction explains

Status: open. It is not known whether the product or the checker is wrong, and no test reproduces it.

- **Found by** one run of `checkout-hot.yaml` on `b6194096`: 1,000/s offered to three nodes that got one core in all, 400,000 keys in 50 buckets, a kill and a pause. 31,489 transactions had an unknown outcome, and 18,521 were refused.
- **Symptom:** P5: one window of 32 offsets held 22 more changes than acknowledged writes, which no unknown outcomes explained. The checker gave up on 81 other windows.
- **If the product is wrong,** a refused transaction applied, or one applied twice. The simulator checks both with a tag for each operation, and has found neither. Nor did one overloaded run of the promise check with kills and pauses, in which 2,030 transactions had an unknown outcome.
- **Suspect in the checker:** An increment has no write id, so `WriteLedger` searches for a subset. A search that gives up keeps the unknown writes that it had selected, so a later window can lack them.
- **Next step:** Give that suspect a unit test.
