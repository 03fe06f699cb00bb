# History is not published without a controller majority

Status: reclassified as inherent; it is in the fault model.

- **Found by** a developer (a model), and at first documented as a limit.
- **Symptom:** A bucket acknowledges a write while the controller has no majority. After five minutes, history still lacks it.
- **Cause:** Only the controller's leader commits history.
- **Possible fix:** Bucket leaders would have to publish their files by themselves, and readers would have to find those outside the table's commits. That was not built, for these reasons.
- **Analysis:** A node cannot tell a lost majority from a partition, behind which the controller still commits. The store need not have conditional writes, so a second committer could overwrite a marker, after which
  replicas have deleted WAL that no commit holds. Files outside the commits avoid that, but Iceberg engines read one head, and only the controller knows the epoch that fences a leader that was declared lost. Either way needs a second consensus protocol, in the blob store.
- **Checked again:** Each commit also needs a new generation, which the controller commits to rule out an outdated copy of the store. Without it, a bucket's leader could publish into such a copy and let its replicas delete their WAL.
  Nothing is wrong meanwhile: scans and streams read the hot logs, the catalog refuses a table that lags, and the health has `no_controller`.

## Outcome

P4 bounds the lag only while the controller has a majority, and the [fault model](../../docs/concepts/fault-model.md) has the argument. `OpenBugScenarioTest.historyWaitsForControllerMajorityAndThenCatchesUp` tests that nothing is published meanwhile, and everything within 30 s afterwards.
