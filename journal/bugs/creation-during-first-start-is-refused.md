# A table creation that waits for a cluster's first start is refused

Status: fixed.

- **Found by** a developer (a model) of the epochs, on real processes. The code is the same in build 4e0750cc.
- **Symptom:** `table create` failed with "another call may have changed table name 't' since this call began at metadata version 0", although there was no other call.
- **Cause:** The controller dates a slow call back to its start, which preceded the first metadata. It treated that metadata like one after a forced recovery, at which any name may have changed.
- **Fix:** The first metadata changes no name.
- **Test:** `LateCallScenarioTest.creationThatBeginsBeforeTheFirstStartSucceeds` fails without the fix, with that message.
- **Cost:** None.
