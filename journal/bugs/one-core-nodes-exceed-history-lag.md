# On one-core nodes, 10,000 active tables exceed the lag of history

Status: open.

- **Found by** `ManyTablesBenchmark` with `-Dcores`, on a busy machine.
- **Symptom:** Three nodes with one core and a heap of 1 GiB each have 10,000 tables that all take writes. History lags by over 300 s, the controller's leader changes, and the writes' p99 is 120 ms to several seconds. No write fails.
- **Cause:** The leader's core is saturated, [mostly by garbage collection and periodic visits of all tables](../many-tables.md#what-stands-in-the-way-on-one-core). History has the lowest priority, and after a restart must first recover each table.
- **Next steps:** Let other nodes make the reads of a recovery, as they write commits. Run the placement planner only after a change. Move bucket leaderships off the controller's leader.
- **Test:** The benchmark fails with `-Dcores`. The simulator has no CPU time, so no expected-failure test shows it.
