# Readers that fall behind

**Problem.** The first version sent caught-up readers the same bytes, and served every other reader by its own WAL
read and encoding. After any stall of a second, all 36 live readers were behind at once. Catching up then took a third
of the servers' CPU, and never ended: at 75,000 writes/s the delivery p99 grew to 63 s over 10 minutes.

**Choice.** Two measures, which were introduced together and not measured apart:

- The encoded blocks of the last 10 s stay in memory, so a short stall costs only the sends.
- Readers beyond that share one sweep of the log if their lags are within a factor of two. The sweep is encoded on one
  background thread, which bounds its share of the node.

With them, the baseline's 10-minute run recovered from a stall of 3.5 s, and its delivery p99 was 52 to 90 ms in seven
of the following eight minutes.

**The cache's index.** A `TreeMap` per bucket cost 3% of a node at 75,000 writes/s, nearly all in cache misses while
inserting and evicting. Ranges almost always arrive in order, so it is now a list with binary search, and eviction only
clears the block. The index then no longer appeared among the profile's 30 largest items.

**The pause between publications** was a fixed 20 ms. Its cost is per reader, so it is now 0.5 ms per subscription,
from 5 to 40 ms. With the reference workload's 72 subscriptions, the delivery p99 at 150,000 writes/s rose from about
35 ms to about 60 ms; a single reader waits less than before.
