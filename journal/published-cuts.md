# History publishes cuts

**Problem.** Each node tiers its buckets at its own time, so history ended in the middle of transactions. The first test restored an inventory and its orders from a copy of the store, and found 48 units too many.
Spark and Python had the same fault. Tables without transactions had to pay nothing, and a blocked cut could not delay tiering.

## Where a cut is stored

Only the last option was built.

| Option | Assessment |
|---|---|
| Tiering ends its files at cuts | One transaction in doubt would stop tiering, and fill the WAL. |
| In each table's head | It gets fencing, backups and repair for free. But publication is not atomic across tables, an idle table needs a commit of 20 requests for each cut of its group, and a head cannot hold the old cuts that `--as-of` needs. |
| In the controller's state | A restore without the cluster could not read it. |
| One object for each group | Groups merge, so a table would need an index of its groups, and thousands of groups need thousands of uploads. |
| **One object for the cluster, with the newest position of each group** | Two uploads per tick at most. A cut is true whoever writes it, so it needs neither Raft nor a fence. |

It is under `tables/CLUSTER_ID/`, because the runbook's backup and the S3 policies of earlier releases cover only `tables/` and `names/`.

## Which tables are cut together

One cut of all tables with transactions is simpler, but a scratch table with one replica on a dead node would block the checkout's history. And it would still have to ask every other table whether it has just had its first transaction.

So a bucket remembers the tables of its coordinators and participants, and reports them with its offset. A cut is complete if those are all among its tables; otherwise the group grows and the request is repeated.
Using the links that tiering carries was rejected: they arrive up to a round late, so a group that gains a table in each round would never get a cut.

Tiering also carries each bucket's offset at its first prepare. That tells the controller and the readers which tables need cuts, in the same commit as their first transaction. It is also a cut itself, which serves until the first one is published.

## Hard cases

| Case | Answer |
|---|---|
| A blob outage, or slow tiering | Cuts wait in the leader's memory, 24 per group at even distances, and each is published once tiered. |
| A controller failover | The oldest pending cut of each group is stored beside the newest published one. **The first version kept them only in memory,** so terms shorter than a tiering interval published nothing. Two elections in a run on 4,000 buckets showed that. |
| A declared loss reuses offsets | A cut is published only if the head's epochs have the same changes below its offsets. |
| Retention | It stops at the newest published cut. Compaction keeps offsets, and a read below the newest base starts from an older one. |
| A drop | The table has no position until its linked tables have been cut after its removal, and then its end. Its last head has those links, and its replicas stay until a written cut has them. The ids of dropped tables stay in the object. |
| A renaming or a schema change | Cuts have ids and offsets only. |
| A backup has cuts that are newer than its markers, and each marker is from another time | A restore takes the newest cut that the heads of the whole group reach, so separate restores agree. |
| A backup lacks the cuts, or they were blocked for long | Falling back silently would restore an empty table. A restore refuses to lose more than five minutes. |
| `--as-of` | Comparing offsets with that time's would let an idle table choose a later cut than its partner. The group has one time bound instead, which is its last change if it is idle. |

**An independent tester (a model) found two wrong answers in the first version,** both with drops. A participant was linked only to its coordinator's table, so dropping that table separated the other two of a transaction.
A prepare now names all tables if there are more than two. And only the leader's memory knew that a dropped table had had transactions, so after a failover it was restored empty beside its partner.
I had noticed a variant of that case, and had wrongly judged it too rare to handle.

## Evidence

Each run of the simulator's transactions checks all its published cuts, and a quarter each check a restore during the faults and one as of a random time.

| Mutation | Caught by |
|---|---|
| Links are ignored | 6 of 8 seeds |
| A cut is published before it is tiered | 7 of 8 seeds |
| The end offsets just after a cut are published instead | 3 of 60 seeds |
| A restore takes all tiered changes | 6 of 60 seeds |
| Pending cuts are not resumed; retention ignores cuts; a prepare names no tables | One scenario each, in one run with all three |

The check of epochs has only a unit test: after a declared loss, the simulator requires only that cuts continue.

`ManyTablesBenchmark -DgroupSize=2` measures from a transaction's acknowledgment to the upload of a cut that has it. These are single runs on a busy machine, each with a pause of the controller's leader and no failed transaction.

| Tables | Highest lag | Size of `latest` |
|---|---|---|
| 2,000 of one bucket, in 1,000 groups, tiered every 90 s | 200 s, for the first cuts | 130 kB |
| 2 of 2,000 buckets, before pending cuts were stored | 62 s until the pause; 103 s and rising after two elections | 2.5 kB |

**What remains:** a table's first cut takes two tiering rounds, since the first only reveals that it has transactions. Above 1,800 active tables that is 360 s or more (computed), so Spark refuses such a table for a minute or two.
Tiering all those tables at once instead would quadruple the rounds that the schedule allows.

## Spark

Spark analyzes each DataFrame when it is created, so a rule of the analyzer sees the two sides of a join at different times. The jar now leaves `NAME` unexpanded until the optimizer.
A plan normalization rule sees the whole query at once, but runs before the lookup of cached plans, and `cache()` would have missed after every commit. The optimizer treats subqueries separately, so the query's `QueryPlanningTracker` is the key of its cut.

This also replaced the older way in which a DataFrame followed new commits, which replayed them on the bases of its creation and failed once those were collected.

An independent check found that `cache()` split transactions: Spark substitutes a cached table in any query, at its old cut, and the other tables were bound to the newest. Such a query is now refused.
Binding the others to the cache's cut would have returned old rows of tables that nobody cached.
