# ReadIndex or a lease

A lookup must come from the current leader. ReadIndex proves that with a round trip after the lookup arrives. A lease
proves it with a clock, and saves the round trip.

## The lease's design

The usual lease makes followers refuse to vote for a while. Here that would have touched pre-votes after a connection
reset, handovers and restarts. Instead the successor waits: a round that began at time t proves that no successor had
been elected by t, the lease lasts 200 ms from t, and a new leader serves 250 ms after its election. Votes are unchanged,
and nothing is stored. The price is the `honor` step when the setting changes in a running cluster.

## Results

Simulated, so without CPU cost; 3,000 lookups per row, one seed (`LeaseBenchmark`). The kernel of the test machine has no
`netem`, so the 2 ms network was not tried on real processes. The two were not compared under the reference workload either.

| Round trip | Proof | Lookup p50 | p99 | First write after the leader is killed |
|---|---|---|---|---|
| 0.2 ms | ReadIndex | 0.38 ms | 0.52 ms | 6 ms |
| 0.2 ms | Lease | 0.21 ms | 0.31 ms | 289 ms |
| 2 ms | ReadIndex | 3.7 ms | 5.2 ms | 21 ms |
| 2 ms | Lease | 2.0 ms | 3.0 ms | 321 ms |

## Choice

ReadIndex is the default. A suspended VM's monotonic clock can stop, and its leader would then return stale rows,
which is an oversell. The lease also adds 250 ms to every failover and to every graceful handover. It stays behind
`lease=use` for clusters on physical machines with a long round trip.
