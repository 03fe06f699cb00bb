# ReadIndex or a lease

A lookup must come from the current leader. ReadIndex proves that with a round trip after the lookup arrives. A lease
proves it with a clock, and saves the round trip.

## The lease's design

The usual lease makes followers refuse to vote for a while. Here that would have touched pre-votes after a connection
reset, handovers and restarts. Instead the successor waits: a round that began at time t proves that no successor had
been elected by t, the lease lasts 200 ms from t, and a new leader serves 250 ms after its election. Votes are unchanged,
and nothing is stored. The price is the `honor` step when the setting changes in a running cluster.

## Results

Simulated, so without CPU cost; 3,000 lookups per row, one seed (`LeaseBenchmark`).

| Round trip | Proof | Lookup p50 | p99 | First write after the leader is killed |
|---|---|---|---|---|
| 0.2 ms | ReadIndex | 0.38 ms | 0.52 ms | 6 ms |
| 0.2 ms | Lease | 0.21 ms | 0.31 ms | 289 ms |
| 2 ms | ReadIndex | 3.7 ms | 5.2 ms | 21 ms |
| 2 ms | Lease | 2.0 ms | 3.0 ms | 321 ms |

On three VMs of 4 cores, whose own round trip is 1.7 ms (p99 6.2 ms), at 2,500 writes/s and 500 lookups/s of the reference workload. An experimental build
switched the read path in the running cluster, so each pair is two consecutive windows of 10 s:

| Pair | ReadIndex: lookup p50; p99 | Lease |
|---|---|---|
| 1 | 4.4; 9.5 ms | 2.1; 6.0 ms |
| 2 | 3.3; 10.4 ms | 2.4; 9.8 ms |
| 3 | 3.8; 8.6 ms | 2.6; 9.2 ms |

A further window of the lease had 2.7; 18 ms. The lease saves about one round trip in the median, and at this load the tail is the machines'. At the fleet's load per node,
where the round trip is 6 ms, it took the median from 17 to 7 ms, and the p99 from 46 and 47 ms to 39 and 36 ms. One more window of each was disturbed: 70 and 89 ms.

## Choice

ReadIndex is the default. A suspended VM's monotonic clock can stop, and its leader would then return stale rows,
which is an oversell. The lease also adds 250 ms to every failover and to every graceful handover. It was kept behind
`lease=use`, and later [removed](bugs/lease-with-stopped-clock.md).
