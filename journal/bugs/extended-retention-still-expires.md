# History expired after its retention was extended

Status: fixed.

**Found** by an independent tester (a model) of the operator's tools, and in the [review of deletions](../deletions-in-the-blob-store.md). `table set retention=forever` succeeded
while an expiry's uploads were stalled, and all 300 changes expired once they resumed.

**Cause.** The commit used the retention from before its uploads, and nothing checked it again. Likewise, the client skipped the confirmation of a shorter retention if
a node that was cut off still had an even shorter one.

**Fix.** The controller's entry carries the retention that the expiry used, and the state machine refuses it if the table's is longer. A first fix compared them on the leader
before it proposed the entry, which missed an extension that was logged but not applied yet. The client now compares with the retention that the controller's leader returns.

An expiry that was published before the extension stays. If its marker's upload is stalled, `earliest_offset` shows it only afterwards.

**Tests.** `CollectionScenarioTest.retentionThatIsExtendedDuringCommitExpiresNothing` and `shorterRetentionNeedsConfirmationThroughNodeThatIsCutOff` fail without the fix. The reproduction passes.

**Cost.** None.
