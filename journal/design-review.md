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
