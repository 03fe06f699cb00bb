# A trial without writes marks the originals as lost

Status: refused, with the step that loses nothing.

- **Found by** an independent tester (a model) of that change.
- **Symptom:** Three nodes stop one by one under load. Copies run at other paths of the same machine, and are only scanned. On the originals no bucket then has a leader, and the status advises `node remove --lost`. `node confirm-disk --force` recovers every write.
- **Cause:** `WalRaftLog` records a client's write for each appended change, also when a copied follower catches up.
- **Failed attempt:** A follower recorded only the changes of its current term. The originals then served after the trial, but so did backups that lacked an acknowledged write: a leader logs the write and is killed, the nodes move, the followers catch up, and the client's retry is answered. `TrialCopyScenarioTest.backupsDoNotServeWithoutWriteThatMovedFollowersCaughtUpWith` failed with that change, and guards the case.
- **Why it stays:** A follower receives the same entries in both cases, and only the leader knows whether a client was answered. A fix must record that on a majority before the answer, which changes the protocol and adds a round trip.

## Outcome

Any run of a copy now supersedes the original, and the status says so and advises `node confirm-disk --force` for a trial; see [incarnations](../incarnations.md). `TrialCopyScenarioTest.originalsServeAfterTrialOnceTheAdviceIsFollowed` tests it.
