# History with 10,000 active tables

## Problem

With 2,000 tables of one bucket, a write to each about every 25 s, and 30 ms per blob request, history lagged by 312 s and rising. The cluster made 6 commits a second, at 85 requests each.

| Mechanism | What it got wrong |
|---|---|
| Four commit threads on the controller's leader | A commit was a chain of about 20 requests, a third of them checks of the store's identity. |
| Two open files per small node | Each held its slot for six requests and two calls: by count, 33 files a second for three nodes. |
| A poll per table and node every 2.5 s | 12,000 calls a second at 10,000 tables. A poll that timed out read the store instead; the run had 64,530 GET requests. |
| The limit on accepted files | Summed all tables for each call. |
| A new leader | Read ten objects of every table before it accepted a file. |

## The limit

The format needs seven uploads per round: the file, a range index, a manifest, a manifest list, `metadata.json`, the head and the marker. The checks add 11 reads. A request takes the AWS SDK about 0.5 ms of CPU
time here, and a round about 20 ms in all. P4 needs a round of each table in 300 s, less the time of a commit and a failover. So 10,000 tables need at least 33 rounds a second: 230 uploads, 600 requests, 18 in flight, and 0.7 cores.
The design makes 56 a second, 1.7 times the limit.

## Steps

`ManyTablesBenchmark`: three nodes with heaps of 1 GiB, 500 writes a second. Each figure is from one run, on a machine whose 32 cores had a load of 20 to 160. The steps within a row were measured only together.

| Step | Result at 10,000 tables |
|---|---|
| Shared identity checks; small files encoded in memory and read back with one request; one poll per node; other nodes write the commits; a round of each table in 90 s | Lag of 101 s; 110 commits a second; write p99 of 13 to 45 ms. But each node used 100 to 125% of a core. |
| A period of up to 180 s, with a fixed phase per table. Without the phase, a table on three nodes needs three commits. | Lag of 217 s, through a pause of the leader and several handovers from slow nodes, which doubled the rounds for four minutes. Then 55 commits a second, a write p99 of 21 to 25 ms, and 81 to 134% of a core. This run had the last row's changes too. |
| The same on one-core nodes, after a restart | Collapse: 28,666 writes timed out, the controller's leader changed every few seconds, and the lag passed 300 s. Hundreds of threads of ordinary weight starved the event loops, and each election repeated all recoveries. |
| All but two threads of each pool at nice 19; a leader that has followed its predecessor resumes a table with two requests | No write failed, and their median settled at 2 to 5 ms, with a p99 of 120 to 420 ms. The lag still passed 300 s. |

Virtual threads for the SDK's requests would bound them to one per core. They were written and removed unmeasured: a carrier thread inherits the priority of whichever thread starts it, and HTTP handlers share the carriers.

**Wrong guess:** that Avro and JSON would be most of a commit's CPU time. They are a quarter; the SDK is 70%.

Three rules keep the long period from adding up with faults. Changes that a new bucket leader inherits, a failed round, and a round that could not read a log do not wait for the phase. A table whose published offsets a node
lacks is recovered before idle ones, since its marker may be unwritten.

## What stands in the way on one core

With warm JVMs, each pinned to one core of that busy machine, the cluster made about 55 rounds a second, which is the demand with no reserve. The lag reached 301 s after several elections. On the controller's leader:

| Threads | Share of the core |
|---|---|
| Garbage collection: 370 MB live in a heap of 1 GiB, and about 130 MB/s of garbage, of which the SDK makes two thirds and the placement planner a quarter | 34 to 43% |
| The shard, which also visits 10,000 replicas several times a second, and its WAL | 21% |
| The control loop and the planner | 17% |
| History's requests and commits | 14 to 17% |

After a restart of all nodes it is worse: the compiler takes a third of the core for minutes, and the leader alone makes ten requests for each table. See [the open bug](bugs/one-core-nodes-exceed-history-lag.md).

A commit in progress [survives an election](commits-across-elections.md).
