# An HTTP node that missed the reuse of a name denies the new table

Status: fixed.

An independent tester (a model) of the core found it. A node was paused while a table was dropped and created again. It then answered writes and lookups with 404, although the creation had been acknowledged.

**Cause.** The gateway keeps a handle per name while its own metadata has the table. It passed on the old bucket's refusal without resolving the name again. It also parsed bodies with the old schema, which gave status 400.

**Fix.** After either failure, which has no effect, `TableCache` opens the name again. If another table has it, the request runs on that one. A `multi-write` does so only if every write found the table dropped.

**Test.** `DropIT.gatewayThatMissedReuseOfNameServesTheNewTable`. The other test of that class no longer accepts 404. Both fail without the fix.

**Cost.** An invalid body costs one more call to open the table, and gets 503 instead of 400 while that cannot be opened.
