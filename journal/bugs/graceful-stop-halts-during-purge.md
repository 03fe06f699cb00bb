# A graceful stop halted at the node's first S3 deletion

Status: fixed.

**Found by** an independent tester (a model) who checked a record of requests under random faults. A node exited with 70 after SIGTERM, with an `ExceptionInInitializerError` in a purge task.

**Cause.** The first bulk deletion initialized Iceberg's `ThreadPools`, which registers shutdown hooks. A node stops inside such a hook, where the JVM refuses that.

**Fix.** Opening an S3 store initializes the class. A deletion during the stop can still fail with an exception, which only fails its task, and the controller repeats that.

**Test.** `S3BlobStoreTest.firstDeletionDuringStopThrowsNoError` fails without the fix. **Rerun.** The reproduction passes. **Cost.** None.
