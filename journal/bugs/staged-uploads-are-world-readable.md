# Uploads to S3 were staged in world-readable files

Status: fixed.

**Found by** two independent testers (models), of the server and of the formats. Each history file lay in `java.io.tmpdir` with mode 0644 during its upload, and stayed there after a kill.

**Cause.** Iceberg's `S3OutputStream` stages its parts with `File.createTempFile`, which follows the umask.

**Fix.** `S3UploadStream` uploads from memory, in parts of 10 MiB, each with its MD5. After a failed request it aborts the upload, and `close` throws.

**Rejected.** Staging in `data-dir`: on a full disk, tiering would need space in order to free space. A private directory in `java.io.tmpdir`: if a cleaner deletes it, Iceberg creates it again with the umask,
and a full temporary directory would still stop tiering.

**Tests.** `S3BlobStoreTest.uploadWritesNoLocalFile` fails without the fix. `S3UploadStreamTest` covers a failed part. **Reruns.** Both reproductions pass.

**Cost.** 10 MiB of heap per open file. A file's parts go one at a time, and encoding waits for each; Iceberg sent parts of 32 MiB concurrently. Speed was not measured. The operator deletes the files that earlier releases left.
