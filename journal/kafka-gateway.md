# The Kafka gateway

## The problem

Forty stream jobs follow every change, and only Java and Flink 2.3 could. A relay into Kafka would be the second copy that the product exists to remove. So a stateless process answers Kafka's
consumer requests from the Java client, with a bucket's offset as the Kafka offset.

## Serving fetches

A Kafka fetch names an offset and expects about 1 MiB at once. A Lodestar stream has fixed buckets, pushes, and takes up to 80 MB and a row group's decoding to start in history.

| Option | Verdict |
|---|---|
| A stream per fetch | Decodes a row group for each MiB. Not built. |
| A stream per consumer | 500 consumers would hold 500 connections to each shard, and encode each change 40 times. Not built. |
| One live stream per topic into a shared cache, and a few cursors for what the cache lacks | Chosen |

A cursor belongs to no consumer, reads at most 8 MiB ahead, and may stop at any time, because the next miss starts another. That one property gives the other rules: cursors take turns when there are too many, one stops where it meets
cached batches, and a consumer that waits a second behind other partitions' unread batches takes its partitions to a new cursor.

Two details came from reading the clients. The Java consumer omits the partitions of which it still buffers records, and history is read bucket by bucket, so a fetch could wait its whole 500 ms for a cursor that is full of the omitted partition;
such a fetch returns after 5 ms. And overlapping batches are never put in one response, since only the records before the fetch offset are certain to be skipped.

Each connection has a virtual thread and blocking sockets. Kafka's protocol handles one request per connection at a time, so an event loop would only have turned the long poll, the join and TLS into state machines.

## Errors that clients do not hide

`OFFSET_OUT_OF_RANGE` makes a default consumer jump to the end. In the Java consumer's fetch path, an error code that it does not expect is thrown to the application, so the gateway uses `POLICY_VIOLATION`.

Leader epochs do not suffice for a declared loss: with a reset policy, the Java consumer rewinds to the divergence and only logs that. OffsetForLeaderEpoch does not carry the consumer's offset, and its fetches do not carry its epoch. So the
gateway answers truthfully, and also remembers per connection what it sent. A consumer that reconnects across the loss, with offsets of its own and a reset policy, is as unprotected as with Kafka.

At first only fetches updated the epochs in a gateway's metadata. After a declared loss, a consumer that asked a gateway which did not serve its partition ignored the old epoch for good, and never fetched. Each request for a topic's metadata now refreshes its epochs in the background.

An epoch above the bucket's comes from an earlier table. The gateway first answered as Kafka does, with no offset, on which the Java consumer applies its reset policy; it now answers with an error.

Dropping a table deletes its readers. Keeping their names would change the controller's stored state, so a group without offsets is refused on a table whose name was reused. That also stops a new group once, which is the price of never restarting an old one silently.

## A declared loss that lost nothing

Survivors that have rebooted cannot prove their log complete, so their epoch starts at the end of history. A native position passes by its term. A Kafka offset has none, and the promise check's follower was stopped in three runs.
The first response let the checker accept that, which was no fix.

| Option | Verdict |
|---|---|
| A part of the term's id in each record's leader epoch | Stateless and exact, but the ids are random. Clients such as librdkafka order positions by epoch first, as far as I know, and would stop committing. Not built. |
| Start the epoch at the survivor's end | Wrong: its tail can be entries that the lost nodes replaced. |
| Each connection remembers its last term | It fails when the consumer moves to another gateway, and a group's coordinator never has it. |
| Each gateway records the terms that it sees, and its peers copy them with their probes | Chosen. After a loss it compares them with the leader's, by bisection if a term was cut. A group's stored terms count too. |

The first version kept a bucket's last eight terms, and the promise check's follower was stopped once more, 33 s after the loss. A second run passed, but its log showed the old epoch's ranges disappearing:
replays saw the earlier terms again in the new epoch, and evicted them. The limit now applies to each of four epochs. That cause is inferred, since the failed run did not log its ranges; `ObservedTermsTest` has the case.

This takes an epoch to have one log. If older disks have forked it unnoticed, only forks that a running gateway knows are detected.
The gap that remains is a gateway that dies within one probe interval of the bucket's last delivery, before any other has asked the leader. Its consumers are then stopped, never misled.

## Several gateways, and groups

Every gateway serves every partition, so they need no agreement: each hashes partitions and groups over the peers that answer its probe. A consumer would wait 30 s for a paused gateway, so the others answer one fetch with
`NOT_LEADER_OR_FOLLOWER` when their view changes, which reloads its metadata. The first version probed with ApiVersions, which a gateway that is cut off from the cluster still answers; the probe now asks for its metadata.

Each group has its own `GroupCoordinatorShard`, whose records are applied and dropped. One shard for all groups would keep the members of a group that had moved away and back, and the next rebalance would wait 45 s for them.
Two gateways can both believe that they coordinate a group. A join starts a generation of the named reader, and the gateway that finds another generation discards its members.

Seconds until every partition had a new change, in one run of `KafkaFaultIT` on a busy machine, with a request timeout of 5 s and a session timeout of 6 s:

| Fault | A consumer | A group, committed |
|---|---|---|
| Gateway killed | 1.0 | 2.6 |
| Gateway paused | 2.4 | 8.3 |
| Gateway resumed | 0.3 | 2.4 |
| Node killed; paused | 0.1; 1.2 | 3.6, with the controller's leader; not run |

In a run by hand, one of three kcat members was killed and another paused for 13 s. The group got all 12,000 changes, none more than 5.9 s late.
With Kafka's default timeouts, a group waits longer for a paused coordinator or a killed member, which the gateway cannot shorten.

## Speed

`GatewayBenchmark` writes rows of 12 columns, 387 B as a record, to 48 buckets. The figures are changes per CPU second of the gateway's process, to each consumer, on a machine whose other load inflates them.

| Codec, in one short run at 83,000 changes a second | Bytes | One consumer | Ten |
|---|---|---|---|
| none | 388 | 265,000 | 113,000 |
| lz4 | 225 | 189,000 | 117,000 |
| gzip, level 1 | 155 | 107,000 | 92,000 |

gzip was the first default, because KafkaJS reads no other codec. It missed both targets, 200,000 and 100,000, and the delay of 50 ms, so the default is `none`.

A wrong guess: the profile's top method was Jackson's string writer, so a writer that copies names and plain strings itself, scanning eight bytes at a time, should have halved the cost. In a loop over the same rows it took 0.61 µs instead of 0.73,
of about 3 µs per change in all. The rest is the formatting of decimals, doubles and timestamps. It was not worth a second JSON writer, and was never committed.

Huge pages, a response buffer of its own and runs of 10 s instead of 6, which leave less compilation in them, came together and were not measured apart: 232,000 to 391,000 for one consumer, and 168,000 to 193,000 for ten.
Each further consumer costs about 0.3 µs per change, for two copies and the socket. 400,000 to each of ten would allow 2.5 µs for everything, which the ten deliveries alone exceed.

The envelopes, with two images and 863 B, reach 183,000 to 201,000 for one consumer and 85,000 to 104,000 for ten, so they only touch the targets. Every write of this benchmark changes every column. With partial updates, copying the JSON of
unchanged cells from one image to the other should save much of the second image; it is not built.

### The envelopes

A profile of the envelopes put 55% of the gateway's CPU time in the topic's one encoding thread, and most of that in Jackson and `Instant.toString`. So the second writer was built after all, with direct formatting
of decimals and timestamps too. `CellJsonTest` compares it with the first. These runs had a load average of 50 to 70 on 32 cores, were not alternated, and are too noisy to rank the last three rows:

| Changes per CPU second, in two runs | One consumer | Ten | Backfill | Collector's pauses: median, 90th percentile, longest |
|---|---|---|---|---|
| Jackson, G1 | 140,000; 197,000 | 92,000; 125,000 | 131,000 | Not logged; up to 68 ms in a sample |
| `CellJson`, G1, twice | 164,000; 294,000; 173,000; 172,000 | 128,000; 127,000; 119,000; 107,000 | 182,000; 138,000 | 17, 38, 145 ms |
| `CellJson`, G1 with a young generation of 64 MiB and no survivors | 239,000; 207,000 | 102,000; 108,000 | 145,000 | 10, 30, 238 ms |
| `CellJson`, ZGC | 185,000; 228,000 | 112,000; 102,000 | 154,000 | 0.03, 0.04, 0.4 ms |

The delay has another cause. Every batch survives in the cache, so G1 copies 86 MB for each second in its pauses, and they alone reach the bound of 50 ms. The gateway now uses ZGC. With it, one consumer was 21 to 22 ms behind a native reader at the median and
18 ms at the 99th percentile. Ten were 57 to 70 ms and 68 to 120 ms behind, sharing eight overloaded cores with the node and the writer. Large arrays that G1 never copies were rejected: one waiting fetch could retain a whole array.

`--metrics` is off by default only because no port suits several gateways on one host. The counters always run, once per request or batch.

### Many consumers

500 consumers in 10 groups read a million changes in 4,000 partitions through a gateway with 512 MiB, of which 190 MiB stayed in use. The first attempt failed: that heap allowed 512 connections, and a member opens three.

## Against a real broker

70 single requests went to Kafka 4.4.0 and to the gateway, and 48 answers were equal apart from ids and times. The others:

| Count | Difference | Outcome |
|---|---|---|
| 6 | An empty list of aborted transactions instead of null; in three, also no log start offset | The first is fixed, and the second documented |
| 5 | `POLICY_VIOLATION` for a fetch outside the log, and for a commit beyond its end | Intended |
| 3 | An invalid topic name is unknown, not invalid | Kept |
| 3 | A stored offset has its epoch, and an empty group its protocol type | Kept |
| 4 | Requests to a group that does not exist, or with two faults, get another error or no error per member | Kept; members rejoin after either |
| 1 | A fetch with a future leader epoch is served | Kept; the connection's own epoch is verified |

## PostgreSQL through Debezium

`examples/debezium` ran once against PostgreSQL 15 and one node. After the snapshot of 20,000 rows, after updates, deletes, inserts and a changed primary key, and after a `kill -9` of the example with
further changes before and after it, every column of every row equalled PostgreSQL's. No test repeats this.
