# Only an explicit command creates a cluster

## Problem

Up to 0.3.0, the first seed created a cluster when it found none. An empty disk after a failure looks exactly like a first start, so each fix added evidence:
a registry in the blob store, announcements by the members every 250 ms, 2 s of listening, 5 s for the listing, 10 s for former peers, and a vote on whether
enough addresses matched. Four bugs remained, each with a test. In [three](bugs/sole-seed-creates-second-cluster.md) of them the node's inputs equal those of a documented first start or restore,
so no further evidence could end them.

## Options

| Option | For | Against |
|---|---|---|
| Longer timeouts | No new step | A longer partition still splits the cluster |
| Format each seed's directory offline | No RPC | It needs a shell on every seed, and the other seeds' shard counts, which default from their machines. Formatting only the first seed would begin with one controller replica. |
| The operator invents `cluster.id`, and the seeds create that cluster | One configuration from the start | Seeds that lose their disks have the same inputs again, and create a second cluster with the *same* id |
| **A call to running seeds** | One command from anywhere, behind the admin permission; all seeds are founders | The settings change once, after the first start |

## The holes that the design had to close

| Case | Rule | Test |
|---|---|---|
| Two concurrent commands | Every node forwards to the first seed, which serves one at a time. Seeds with different `seeds` are refused, so there is one first seed. | `ClusterInitTest`, 30 schedules |
| A seed loses power during the command | The cluster exists once the first seed has its identity. While its metadata is at version 1, a repetition invites the missing seeds into the same cluster. | `ClusterInitTest`, at each of the first 15 disk operations of two seeds |
| A seed dies right after the command | The first version returned once the seeds had stored their identities. Their empty controller replicas each need an answer from every member, so the other two elected no leader. The command now also waits for a status with a leader and no down node or unready replica. Waiting in the RPC would have changed the simulator's schedules. | `ClusterInitIT`, `ControllerReadinessTest` |
| The response is lost | The caller draws the id, so its retry is idempotent. A new command reports the existing id. | `ClusterInitTest` |
| All seeds are wiped, with `cluster.id` | They ask the members in `members/CLUSTER_ID`, and wait. `cluster init` refuses. | `EmptySeedsTest` |
| A wiped seed without `cluster.id` | It joins nothing, and logs the id that the other seeds have. `cluster init` refuses, because they have data. | `ClusterInitTest` |

A run of two concurrent commands on real processes found one fault. The loser saw the id that the first seed was still storing, took it for that seed's setting, and advised
removing the setting. A node now reports only its configured id.

One case stays with the operator: `cluster init` on seeds that were all wiped and have no `cluster.id` creates a second cluster beside surviving members. That is the documented
restore, and the two clusters have different ids, so their nodes refuse each other.

The launcher draws the id first and gives it to all nodes, since seeds accept an init with the id that they wait for. All processes therefore start at once.
The command line offers no such option: a script that repeated it after the loss of the seeds would reuse the id.

## Cost

- Wiped seeds used to hear their members' announcements when the blob store was down too. They now wait until it returns, or until `seeds` names a member, and say so.
- A rebooted sole node without tables, whose store has no record of its creation, needs `node confirm-disk`.
- A first start no longer listens for 2 s, and the first seed no longer receives up to 32 calls a second.
