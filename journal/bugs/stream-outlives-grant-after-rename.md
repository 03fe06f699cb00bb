# A stream kept reading a table after it was renamed

**Symptom:** A caller with only `read:orders` still got new changes after `table rename orders secret`, through the Java client and HTTP.

**Cause:** Grants belong to names, and a stream was checked only when it attached to a bucket. The HTTP gateway reads with the node's permissions.

**Fix:** A bucket makes its readers attach again before the first change under a new name. The gateway checks the caller again whenever its metadata has changed.

**Test:** `SecureClusterIT.streamsEndOnceTheirTableHasANameWithoutGrant`.
