# A restore above the limit on table definitions does not return

Status: fixed.

- **Found by** an independent tester (a model) of the operator's tools. No release has it, since that limit is new.
- **Symptom:** `table create` was refused at once, but `table restore` copied its files and then retried the creation without end, with its source pinned.
- **Cause:** A restore first checks that its table can be created, and that check omitted the limits on the metadata's size.
- **Fix:** It applies them too. A restore that passes, and meets the limit only later, still waits until tables are dropped or it is cancelled.
- **Test:** `ControllerSizeTest.restoreThatWouldExhaustTheHeapIsRefused` fails without the fix.
- **Cost:** One more pass over the definitions per restore, and one encoding of the metadata if that exceeds half of its limit.
