# A node with a read-only or hanging disk was never replaced

Status: fixed.

**Found by.** An independent tester (a model) of the core.

**Symptom.** After its file system became read-only, a node stayed live and ready and kept its replicas. Once another node stopped, writes failed.

**Cause.** The WAL took every failed write for a full disk and retried it indefinitely, and only silent nodes counted as failed.

**Fix.** A write that fails for 3 s without lack of space halts the node. Nodes report a pending WAL write from 3 s on (`disk_stalled`), and count as failed after `repair.delay`. A leader removes a leaving voter that has stored nothing for 20 s, because a new replica would wait for its answer.

**Tests.** `RepairScenarioTest.nodeWithReadOnlyDiskHalts` and `nodeWhoseDiskHangsIsNamedAndReplaced` failed before the fix. The reproduction passes.

**Cost.** A write error of over 3 s needs a restart. Java exposes no error number, so lack of space is inferred from the error's text or from less than 64 MiB free.
