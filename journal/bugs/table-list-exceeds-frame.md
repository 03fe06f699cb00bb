# With many columns, tables could not be listed and all of `sql` failed

Status: fixed.

Found by an independent tester (a model) of the server.

**Symptom.** At about 510,000 columns in a cluster, the list of tables exceeded the 32 MiB limit of a response.

**Cause.** One response held every schema, and `sql` and Flink's catalog fetched it for any query.

**Fix.** The list comes in pages of about 10,000 columns. `sql` fetches only the names, and Flink opens the one table that it needs.

**Test.** `TableListScenarioTest` requires the pages; it uses the new request, so it cannot run without the fix. The reproduction passes.

**Cost.** A list of several pages is no snapshot. The request has changed, in version 3 of the transport.
