# Two-phase commit between buckets, and cuts

**Problem.** A checkout decrements 15 rows in different buckets and inserts an order. It needed a saga, which leaks stock when its service crashes.
The goals were 10,000 checkouts/s on 12 cores at a p99 of 60 ms, half of that with one product in every basket, and no cost for tables without transactions.
[The protocol](../docs/reference/formats/transactions.md) describes the result. A discrete-event model came first; it had no Raft, admission, offsets or declared losses, and most decisions below concern those.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a retry deduplicated? | Every transaction is a write with an idempotency key. The key is held from admission to completion, and a decision carries it to the next leader. | A session evaluates strictly in order, so one transaction that waits for another bucket would block its client's writes. The price is that transactions share the keys' horizon. |
| Which bucket coordinates? | The greatest hash of an operation's bucket key and the key's time | The first operation: a product in every basket would coordinate everything. A hash of group ids, which was built first: after a restore of one table, a repetition chose another bucket and could apply again. |
| Who knows the offsets after a failover of the coordinator? | Participants keep them until a release, which is the same message and record as an abort. | Answering only after the completion commits costs a fourth commit, and does not help: the leader can fail just before it. |
| How do shards talk? | One connection per pair of shards, and one frame per loop iteration. One timer per shard repeats and expires everything. | The replication links exist only between shards that share a group, and would tie this code to Raft's. |
| What checks a prepare? | The ordinary evaluator, whose changes are rolled back. So overflow, null and size errors have one implementation. | A second, checking evaluator |
| How are shared reservations checked? | Each guard and type limit becomes a bound on the value before the part. Equal increments count once, so a popular row costs as much as its distinct quantities. | Trying the orders is exponential; a unit test uses that as its reference. |
| What does a retry do? | It probes the buckets that had conflicts, with a delay by its rank among the row's claims. | The model's 5 to 40 ms and a full attempt: each of 1,000 waiters would log 15 prepares and releases 40 times a second. |
| How long is an attempt? | Until its deadline, unless a bucket is silent | The model's 100 ms never ends on a disk or link that is slower than that. 500 ms, doubling, [collapsed on slow nodes](bugs/slow-nodes-stop-transactions.md). |
| Where does a plain write wait? | Outside the queue, with the later batches of its own session | At the queue's head, as for a disk read: one lock would stop the bucket. |
| What does a drop do? | It refuses requests at once, but keeps the index and defers its record until the bucket's transactions have ended. | Closing the index at the mark, as before, loses prepared parts. Removing a coordinator's decision breaks transactions in other tables. |
| Are recorded cuts logged? | No. Only the numbers are, and a new leader calls the cuts below its last resolution invalid. | Logging offsets would save a client one retry per failover. |

A bucket without transactions pays a null check per write and per request batch, and 16 bytes more per pending batch. That has not been timed on a quiet machine.

## Overload

Messages between shards need no credit, and a transaction's credit is its size, a small part of its cost. So nothing bounded the attempts in progress, and an overload would queue at the participants, holding rows and timing out. A shard now
coordinates 4,096 parts at once. The first version of that limit kept the waiting transactions in the set that is swept every 50 ms, and started them however late.

These runs offered 15,000 checkouts/s to three nodes of one shard, with a million keys in 40 buckets and no readers. Other work kept the machine at a load of 40 to 75 on 32 cores, so the shards got 1.6 to 1.8 cores in all. Each is one run of 30 s, and none had a violation.

| Version | Checkouts/s | Shards' CPU per checkout | Sweeps' share of the shards |
|---|---|---|---|
| Waiting transactions are swept; timeout 30 s | 3,400, and falling as the queue grew | 452 µs | 33% |
| They are not, and none starts in its last 200 ms; timeout 5 s | 4,400, steady | 379 µs | 6% |
| Also prefetching of the parts' rows, no multiset for a row with one holder, and fewer sweeps of participants | 4,500 | 397 µs | 4.5% |

The last step gained nothing that this machine could show; in the profile, index probes fell from 8.5% to 7.3% with the prefetch. At 2,000 checkouts/s in 200 buckets a checkout took 790 µs, because an entry then holds about one part.

That limiter still [let an overload collapse](bugs/slow-nodes-stop-transactions.md) once commits took 400 ms. On three nodes of one busy core, with 2,000 checkouts/s offered, the rate fell to 0. It now stays between 785 and 1,132/s (one run each, at different loads of the machine).

## CPU time

The profile is flat, and made of cache misses. At saturation, about half of a shard's time is below a class of transactions. Compressing the WAL takes 9%, sending 5 to 7%, and no other method over 2.5%.

Two changes removed objects. Resolutions and releases name their part by a sequence number, so a replica keeps one object per part instead of two maps keyed by attempt. And a leader decodes a part's increments only once its row has a second user.
These runs alternated, with 2,500 checkouts/s offered to three nodes of one shard, 50 buckets and no readers. The machine's load was 75 to 150, and the second build had some unrelated commits too.

| | Before | After |
|---|---|---|
| Allocated per checkout, kB | 87, 92 | 72, 75 |
| Shards' CPU per checkout, µs | 584, 726 | 575, 712 |

So allocation fell by 17%, and **the CPU time by nothing that this machine could show.** A watermark per coordinator instead of releases was not built: a pair of buckets shares only four checkouts a second, so a watermark would travel as rarely as the releases that it replaces.
What remains is five messages and three records per part, each of which meets cold objects.

## Latency

One run on a quiet machine, with 20 million keys on disk, sustained 10,000 checkouts/s at a p50 of 44 ms. **Its p99 of 64 to 101 ms missed the target.** A checkout took 711 µs of CPU, 454 µs of it on the shards, which were 76% busy.
That run predates the change below. [Benchmark](../docs/reference/benchmark.md) has the workloads.

The client waits for three commits in sequence: the prepares, the decision and the resolutions. Each waits for a [round](rounds.md) of up to 8 ms, and two of them for the slowest of 15 buckets.
The network thread also kept a transaction until the coordinator's next round, like any write, although its first step logs nothing. A frame that begins with a transaction now wakes the shard.
In simulated time, at 4,000 transactions/s of 16 rows in 60 buckets, that left the p50 at 15 ms and lowered the p99 from 38 to 29 ms, in one run each.

The decision's commit could be removed by logging the list of participants along with the prepares. This was designed, and not built:

- A new coordinator would commit if every participant has its prepare, so each abort must be logged before its releases. Conflicts would then hold rows for one more commit.
- A deposed coordinator could collect a late vote after its successor has found that prepare missing. So the coordinator must confirm its leadership after the last vote, which costs a round trip.
- After a failover, the rows of all buckets stay held until every participant answers. Today the coordinator alone frees them.
- It would save an estimated 7 ms of 44, since the decision waits for one bucket and the other two commits for the slowest. Each millisecond off the rounds' interval saves an estimated 2.5.

## The simulator

Seeds from 40,000,000 on run transactions, plain writes, lookups and cuts on a few rows, under every kind of fault. Half of the runs also lose and repeat transaction messages, one in ten fills the WAL, and one in ten loses two nodes.
After such a loss only at-most-once, the guards and liveness are checked.

| Seeds | Commit | Failed | Cause |
|---|---|---|---|
| 1,560 | Before `d15b99b4` | 9 | The four that were traced were in doubt after a declared loss, as designed. The run now acts as the operator. |
| 6,000 | About `d15b99b4`, half with cuts | 3 | The test read the tables while an undecided transaction of a killed client was still being retried. It now waits for those too. |
| 6,000 | `36b68687` | 1 | A lookup's credit leaked on the network thread, outside this code |
| 20,000 | `3b2d5896` | 5 | Four had the same leak, and one the bug below |
| 3,000 | `271de6ac`, with all of the fixes | 0 | |
| 2,000 | `576b8718` | 4 | The [loss plan's ranges](declared-loss.md#finished-transactions-that-lose-a-part) ended too early. Three were traced. |
| 20,000 | `28bd3e02`, with published cuts | 0 | |
| 8,000 | `b6194096`, with the new shard cycle | 1 | A restore was refused in seed 41006786: `CutGroups` takes an unverified cluster time, which is a lower bound and was 0, as the upper bound of a cut. [It is fixed](bugs/cut-with-unverified-time.md). |

**An operator's commit applied a part twice** (seed 40116342). The runbook said to commit a transaction in doubt if any bucket had applied its part. But a delayed copy of a prepare can arrive after its own bucket's release, while
another bucket still has its offset. A coordinator is safe from that, since its commit names the prepare's log index; the operator had lost those with the decision. A commit now carries a digest of all indexes. With it the command proves the outcome
itself, and asks only if a part is missing.

**Two transactions waited for each other's claims after a failover.** A new leader gives a repeated transaction a new seniority, but its old claims were renewed, so two rows disagreed about which was older.
A new seniority now drops them. No random seed had failed; the search began with rounds of 34 to 40 s in a flash sale on real processes.

### Mutations

Each of the model's 13 mutations was made in the Java code, and run on seeds from 40,000,000 on, on the code just after `36b68687`. On `576b8718`, the first eleven failed again within the first 17 seeds, and so did a loss plan without ranges at seed 19. The last two failed their scenarios again.

| Mutation | First failure, as the seed's last digits | Violation |
|---|---|---|
| The cut takes one bucket's number | 4 | A cut lacks an acknowledged transaction |
| Resolutions ignore cuts | 0 | A cut splits a transaction |
| A cut is recorded despite prepares | 2 | The same |
| No cut becomes invalid | 1 | The same |
| A commit keeps the prepare's cut number | 1 | The same |
| Prepares ignore reservations | 5 | A guard is false at its change |
| Prepares ignore locks | 1 | The same |
| Only the new guard is checked | 12 | The same |
| Plain writes ignore prepares | 1 | The same |
| A commit ignores the prepare's index | 12 | An operation applies twice |
| The decision ends at the first resolution | 1 | Changes are not at the acknowledged offsets |
| A deposed coordinator answers queries | None in about 600 | A scripted scenario fails: a committed part is lost |
| No claims | None in 900 | A scripted scenario fails: a lock on busy rows times out |

A veto that skips its entry, which the model lacks, also needs a scripted scenario. The random runs' load ends, so they cannot show starvation, and a deposed leader rarely gets a query for its successor's attempt.

[History publishes cuts](published-cuts.md) for Spark, Python and restores.
