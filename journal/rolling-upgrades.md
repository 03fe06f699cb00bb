# Rolling upgrades

Nodes and clients of different releases refused each other, so every upgrade stopped all nodes and all jobs at once.
[Compatibility](../docs/reference/compatibility.md) has the rules that replace this, and [the controller's format](../docs/reference/formats/controller.md#cluster-version) the protocol.

## A rollback that races with the finalization

A node starts from its own disk, without the controller. So an old release cannot ask whether the finalization has happened.

| Option | Result |
|---|---|
| One step, from each member's last recorded range, also for members that are down | Rejected. A node that is down may be starting with the old release. A node that is cut off from the controller gets new entries from its peers before it has stored the version, and can then be rolled back with them on its disk. |
| A rolled-back node registers with the controller before it opens its storage | Rejected. It deadlocks when all nodes are rolled back at once, which is what an operator does if the new release breaks the controller. |
| Two steps: `required`, which every member stores and reports, and then `active` | Chosen. |

The price is that a member that is down blocks the finalization until it runs or is removed, whatever release it last ran. The first step cannot be undone either, although nothing new has been written by then.
Undoing it would need every node to delete its file, with the same race in reverse.

A node with an empty or an old disk has lost its file. Members therefore connect only if they have stored the same version, and the one that is behind stores the version from the refused handshake.
One window remains: a node reports the version, gets an old disk, and connects to a peer that has not stored the version either. Both then finish the finalization on that connection.
If the node is rolled back again before its next metadata arrives, it can have new data and no file. [That was closed later](bugs/old-disk-during-finalization.md).

## The version of a connection

The first design used the highest version that both sides support, as Kafka does. That exercises a new protocol while a rollback is still possible, but two new nodes would then differ from a mixed pair.
A connection is now capped by the cluster's version, so that nothing new is written anywhere before the finalization. A client's connection keeps its version afterwards: closing all connections of a cluster at once would cost latency for nothing.

Version 1 has no gate on the data path. The checks run in the handshake, in the controller, and when a table is opened or its history is planned.

## Strict decoding

Only responses may have unknown fields. The first strict build failed 19 simulated tests: every forwarded call had a field `node`, because Jackson took `Caller.isNode()` for a property.
`FormatsTest` now lists such getters. A comparison of the JSON types of 0.1.0, 0.2.0, build 4e0750cc and 0.3.0 with today's found no stored field that has since been removed.

Two errors would have hidden an unknown field. The transport takes a `MalformedDataException` for a bad frame and only disconnects, so the controller converts it into a halt. History takes one for damage and repairs the object, so its documents throw another type.

## The test of the formats

| Option | Result |
|---|---|
| Golden bytes from each encoder | Most of the roughly 280 encoding methods are private to their packages, and a new one would be covered only if someone remembered it. |
| A hash of a simulated run's traffic and disks | It changes with every change of the schedule. |
| Decoding stored samples | It shows that new code reads old data, which the fixtures already do, but not that old code reads the new. |
| A description from the bytecode: calls, JSON fields, each encoder's writes and constants | Chosen. |

It reports some refactorings, and misses a new meaning of the same bytes, and layouts in the buffers of a class that has no version constant. Its first form also missed calls that are declared inside a method, and so the getter above.

## The simulator

Both simulated releases run the same code with different ranges. `VersionChecker` therefore assumes that every format has changed, and follows which disks and frames could hold new data.
Seeds 70,000,000 to 70,003,999 had 3.8 million applied writes and 44,639 faults, and found no fault of the product.

The test itself was wrong twice. Seed 70000513 upgraded each node while the others had no power, so no frame passed between the releases; each run now starts with such frames.
In seed 70000466 a node was killed within the checker's millisecond between two samples, after storing the version; the checker now also reads the disks of stopped nodes.

| Mutation | Random seeds that fail | Scripted scenarios that fail |
|---|---|---|
| Activate without the members' reports | 9 of 200; 0 of 300 before the checker had a rule for it | 1 |
| A node never refuses to run | 211 of 300 | 3 |
| The handshake does not compare members' versions | 0 of 300 | 2 |
| Connections to an old release stay open | 0 of 300 | 0; only `VersionNegotiatorTest` asserts it |

## Two real builds

`bin/test-upgrade` ran on 6 cores of a busy machine, which held three nodes and all loads. Its latencies say nothing about the product: in one run the generator itself was up to 5.8 s late.

The script [has since passed](release-0.4.0.md#the-rolling-upgrade). The first runs did not: each time, the loads ended before the last of the extra restarts after the finalization, or within seconds of it. The default is now 600 s.
In the two runs that went on to their checks, the three rolls and the finalization were under all loads.

| | 400 s | 480 s, commit `826641963` |
|---|---|---|
| Failed requests of the benchmark, at 5,000 writes/s and 1,000 lookups/s | 0 | 0 |
| Its slowest request | 8.4 s | 4.6 s |
| Violations, in the benchmark and the promise check | 0 | 0 |
| Rows in Flink's copy, without a restart of a job | All 80,000 | All 96,000 |
| Failed writes of the promise check's Java client | 0 of 73,973 | 0 of 89,859 |
| Of its command line, with a timeout of 4 s | 0 of 12,529 | 21 of 15,031 |
| Of its Java client with a timeout of 700 ms | 941 of 66,935 | 2,660 of 81,616 |
| Of its HTTP client, which does not retry on another node | 1,832 of 29,561 | 2,643 of 35,985 |

The stalls of 2 to 4 s occurred during the rolls, at load averages of up to 160 on 32 cores. Both runs also stalled for longer before the first restart. A run on a quiet machine must show how much of this a restart causes.
