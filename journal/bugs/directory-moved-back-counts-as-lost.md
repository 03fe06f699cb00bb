# An intact data directory that was ahead of its witness counted as lost

Status: fixed.

- **Found by** an independent tester (a model) of the core, and one of the operator's tools.
- **Symptom:** After the directories were moved to another path and back, no group elected a leader, and `confirm-disk` was refused. One refused start of 0.2.0 on upgraded data did the same to the controller.
- **Cause:** Every witness that did not confirm the last start counted as proof of a loss, also one that was older than the WAL.
- **Fix:** Only a WAL that ends before the witnessed position has lost data. Any other is unproven. A witness that 0.2.0 wrote after a rollback replaces the older one of the upgrade, which the first attempt missed. Marks that an earlier release has already stored cannot be told from those of a real loss, and stay.
- **Test:** `WitnessTest.walIsOnlyUnprovenAfterStartsWithAnotherWitness` fails without the fix. Both original cases pass on real processes.
- **Cost:** None.
