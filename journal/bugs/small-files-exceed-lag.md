# Tiering fell behind with small files

Status: fixed.

**Found by** the simulator. With `tiering.size=4KiB` and a [cut link](../cut-links.md), seeds 12000670, 12010365 and 12029267 on `55e3ce0` exceeded the limit of 14.2 s on the lag. At first only the test was changed, to 32 KiB.

**Cause.** A file took at most twice `tiering.size`, and costs an upload and two calls to the controller. That bounded the throughput of a bucket, however far it was behind, and a relayed call lowered the bound.

**Fix.** A file may also take half of the backlog, up to 64 MiB. The cut-link seeds use 4 KiB again.

**Test.** `WideTableScenarioTest.backlogOfManyTimesTheTieringSizeTakesFewFiles` counts 101 files without the fix, and allows 5. **Rerun.** On `55e3ce0`, the three seeds fail, and pass with only this fix applied.

**Cost.** None with a `tiering.size` of at least 32 MiB. Below that, a file can exceed twice the setting.
