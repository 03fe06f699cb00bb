# Paused clients blocked the lookups of all others

Status: fixed.

**Found** by an independent tester (a model) of replication. After clients were paused during a burst, every lookup of their bucket timed out, with a healthy status.

**Cause.** A lookup whose connection was congested waited without a deadline, and kept the credit that made its bucket full.

**Fix.** It is refused as overloaded after 1 s, which frees the credit, and the client repeats it. Charging it to the connection instead would have made that memory grow with the connections.
Closing the connection would have interrupted the client's writes too.

**Tests.** `SmallHeapIT.clientsThatStopReadingDoNotBlockTheLookupsOfOthers` times out without the fix. Its first version, with 2,000 page lookups, did not.
`ResponseBufferTest` checks the deadline. The reproduction passes.

**Cost.** A client that is more than 1 s behind sends some lookups again.
