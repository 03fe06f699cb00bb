# A bucket stays down if no survivor has a log and one has lost its disk

Status: fixed.

- **Found by** a developer (a model) who worked on [empty disks](../empty-disks.md).
- **Symptom:** One replica never had a log, one is wiped, and the third is declared lost. The controller recovers, but the bucket has no leader a minute later.
- **Cause:** `LogReplacement` needs proof that no survivor ever had a log. The wiped node may have led alone after the declaration, so a new log would drop writes that no declaration covers, and could reuse an epoch's number.
- **Fix:** Leading after a declaration needs an answer that names the lost node from every survivor. An intact survivor's answer to the wiped node's present process that does not name it therefore proves that the wipe came first. The new log then starts, if no other survivor is wiped.
- **What the fix exposed:** [The former disk may return](returning-disk-conflicts-with-new-epoch.md).
- **Why the rest stays:** If the other survivor knew of the loss first, it holds the same state as when the wiped node led alone, acknowledged writes and then started without its volume. Only another declaration can give those up.
- **Rejected attempt:** A leader serves after a declaration only once history has recorded its epoch, so the wiped node started a new log whenever history had none. That made the expected failure pass, but a review rejected it, by reading:
  - A node that only starts without its volume would give up the untiered writes on that volume. They were acknowledged, and not only the lost node held them. Today the bucket waits, and keeps them if the volume returns.
  - It takes any reported end of history for current, and the placement's voter count for that of the lost log, whose sole voter may have served without an epoch.
  - Buckets with an earlier epoch would still wait.
- **Cost:** None.

## Outcome

The status advises to repeat the command, whose plan resets the bucket from history; see [declared loss](../declared-loss.md). `NewTableScenarioTest.survivorThatIsWipedAfterTheDeclarationStartsNewLog` tests it.
