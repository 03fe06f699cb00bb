# The benchmark finds changes that no unknown transaction explains

Status: open. A checker bug that gives this report for a correct history is fixed. It is the probable cause, but the run's data is deleted, so its window cannot be checked again.

- **Found by** one run of `checkout-hot.yaml` on `b6194096`: 1,000/s offered to three nodes that got one core in all, 400,000 keys in 50 buckets, a kill and a pause. 31,489 transactions had an unknown outcome, and 18,521 were refused.
- **Symptom:** P5: one window of 32 offsets held 22 more changes than acknowledged writes, which no unknown outcomes explained. The checker gave up on 81 other windows.
- **If the product is wrong,** a refused transaction applied, or one applied twice. The simulator checks both with a tag for each operation, and has found neither. Nor did one overloaded run of the promise check with kills and pauses, in which 2,030 transactions had an unknown outcome.
- **The checker bug:** An increment has no write id, so `WriteLedger` searches for a subset. A search that reached its step limit kept the unknown writes that it had selected, so a later window could lack them. `WriteLedgerTest` got the same message from a correct history.
- **Frequency:** Three synthetic correct histories with the run's key distribution and about its number of unknown outcomes gave 54 false violations and 1,721 unchecked windows, or 1 in 32. The run had 1 in 81. With the fix they give none, and 1,788 unchecked windows.
- **Fix:** Such a search releases the writes that have no write id. Matches by write id are selected first and stay consumed; before, their duplicates could be missed.
- **Limit:** A duplicate increment with one copy in an unchecked window can go unreported. That window still counts as unchecked, so the run does not pass.
- **Next step:** Repeat the run with the fixed checker, and keep its data. An overloaded run leaves windows unchecked until the search can decide 32 candidates, for example by meet-in-the-middle.
