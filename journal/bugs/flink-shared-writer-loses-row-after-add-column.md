# A shared writer deleted a statement's row after a column was added to the sources

Status: fixed.

**Found** by an independent tester (a model) of the connectors. Two statements had a row of one key. The source tables gained a column, and the same SQL resumed. One statement's row was updated and deleted, and the key was deleted although the other still had its row.

**Cause.** A regression of the [shared writer](flink-unmerged-sinks-delete-moved-row.md), never released. A scan's description gains a projection with the column, which changed every branch id. Any change can replace the row of an unknown branch, so the update's two images removed both rows.

**Fix.** The id omits a scan's projection, because its fields tell the same. After a real edit, the [unedited statements are known](flink-unseen-retraction-deletes-edited-row.md); that entry has the case in which both are edited.

**Test.** `UnsafeOptionsIT.sharedWriterKeepsOtherStatementsRowAfterColumnsAreAddedToTheSources` failed without the fix.

**Cost.** None.
