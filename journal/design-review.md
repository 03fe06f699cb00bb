# Design review

## Problem

The modules were written in parallel, so logic could exist twice and interfaces could offer what nothing uses. The review was done
by a model that had written none of the code. It read nine of the longest production classes in full, and searched all of the code for repeated
lines, similar method bodies, package cycles, and methods without a reference in the sources or in the class files. It did not read every file.

The structure needed little change: of about 108,000 lines of Java, the longest production file had 474, and the longest method found had 64.
No setting was unused, and no hand-written plumbing that a library on the class path provides was found.

## Changes

None alters behavior or a format.

| Finding | Change |
|---|---|
| `ReaderRegistry` served RPCs, applied commands and encoded snapshots | `ReaderState` has the replicated state and its encoding |
| `Node` also polled its seeds for a foreign cluster id | `SeedVerifier` |
| Audits, rebuilds and monitoring imported `Futures` from the controller's package, and two classes repeated `collectAll` | `server.concurrent` has `Futures` and `Backoff` |
| Six copies of unwrapping a future's failure | `FutureFailures` |
| Four copies of the CRC-32C of a byte range | `Checksums` |
| Three identical anonymous acceptors | `Network.Acceptor.ofListener` |
| Eleven methods without a caller, four of them in `ControllerContext` | Deleted |
| The generator of the configuration reference was in the server's jar | Moved to the tests |
| Everyday words in names: `ask`, `forget`, `note`, `survey`, `thin`, `laggard` | Renamed |
| No test called most of the public `Field` API | `FieldTest`; it found no bug |

A search by name found only four of the eleven dead methods, because the others had common names such as `getTerm`. Comparing declarations
with the references in the class files found the rest. Most of the 383 pairs from the search for repeated lines were constructors and getters
of the same shape; comparing the bodies of equally named methods was more useful.

## Left as it is

| Finding | Reason |
|---|---|
| `RaftReplica` (split later), `Bucket`, `CachedBucketIndex` and `RaftReplicaHost` have 430 to 480 lines | Each routes events to smaller classes. What could move out (`Read`, `PeerEvents`, the role transitions) shares private state on the hot path. |
| `Settings` has about 430 lines | It is one declarative list, from which the reference is generated. |
| Raft's roles are a nullable `Leader` beside `Follower` and `Election`, not a sealed type | Leader state is already discarded with its object. A rewrite would risk safety for no change in behavior. |
| Three sets of checkers: simulator, benchmark and promise check | They are independent on purpose, so that one wrong checker hides no bug. |
| `server.node` and the services that it starts depend on each other through `NodeContext`; the client's and the CLI's root packages and their subpackages do too | The cycles stay within a module. `NodeContext` holds a controller client, so moving it alone would not end them. |
| Four exponential backoffs | Each is one line of arithmetic, with its own bounds and reset rule. |
| `RaftReplicaHost` numbers its eight `ReplicaQueue`s by hand | An enum would rule out a repeated number. The class was being tuned during the review. |
| Only `NettyEnvironment.getClientConnectionCount`, which nothing calls, exposes the connection count | It should become a metric, since `max-connections` has none. |

## The second review

It read every changed line of the main sources since `037de6b`, and found no safety bug.

| Finding | Action |
|---|---|
| `RaftReplica` had grown to 508 lines, as both the driver's interface and the state machine of the roles | The routing and the transitions moved unchanged to `Roles`. 200 simulator seeds give the same fingerprint before and after. |
| Two classes were named `HeartbeatSender` | The one that paces Raft's heartbeats is `HeartbeatPacer`. |
| `Configuration.isVoter` had no caller | Deleted |
| `CachedShardIndex` also drives the steps of a flush, and `Subscriber` both parses frames and paces its catch-up | Left: each is below 400 lines, and the parts share most of their state. |

## The third review

A model that had written none of the code read the changes to the main sources since 0.2.0, except the Flink connector and `import`, and every
change to an older test or checker. It found no wrong answer and no loss. Each of these stalls was reproduced in the simulator before its fix:

| Finding | Change |
|---|---|
| With two nodes cut from the blob store, a delegate delegated onward and replaced the leader's delegation, so the bucket stayed untiered | A replica accepts only its leader's delegation |
| If no node could claim the store, the controller was handed on without end: 35 elections in one short scenario | The probe checks `StoreRequirements` and writes, as the claim does |
| After one forced recovery, every `add-column` needed the blob store and all of the table's nodes, even for later tables | Only the first one of each older table does |
| A wiped replica of a dropped table rebuilt its whole index | `BucketRows.close` is permanent |

By calculation, log summaries about double a decoded head, so its weight in the cache was raised.

### Tests

No edit had weakened an older fault test, but a feature had: the cluster now recomputes a missing base, so the check at the end of a run
no longer saw a wrong deletion. A collector that was made to delete live bases during the first 30 commits failed 0 of 40 seeds. With each deletion checked
as it happens, it fails 5.

Two new checkers allowed too much. After a loss, any idempotency key could become unknown; now one that was acknowledged 2 s before the survivor's
partition may not. One overload refusal lifted the limit on a write's time during a cut; now it only extends the limit to 1 s after the last refusal.
480 seeds of these two kinds pass.

### Left as it is

| Finding | Reason |
|---|---|
| A position beyond history fails after `--lost`, even if the bucket's log is proven complete | It is an error and not a wrong answer, and `--lost` is meant for buckets without a majority. History would have to record a later start for such an epoch. |
| The checkers of reads by time accept a refusal of any time but the last | A restart can leave a leader unverified, which rightly makes an unbounded earlier range unreliable. |
| A node registers in the blob store only when it starts | A new cluster whose volume is mounted late on most nodes needs their restart. The error now says when nodes register. |
| A lookup of a missing object costs a second request, to one key that all nodes share | It is what notices an emptied store. It was not measured on S3 with many nodes and tables. |
| An HTTP request line can hold 384 KiB of buffers per connection | A position names every bucket, and the connection limit is at most one per MiB of heap above 256 MiB. |
| `Bucket` has 575 lines | It still only routes events and implements `Changelog`. |
| `RecoveringRowCursor` and `AsOfReader` forward the same getters | A shared base class would make those calls megamorphic on a path that runs per row. |
