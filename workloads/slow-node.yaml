# One node keeps pausing, and later another runs for only a fifth of the time. From 15 s after each
# fault begins, the other nodes lead, and requests are fast again.
extends: failover.yaml
name: slow-node
duration: 130s
writes: {rate: 5000}
limits: {recovery_time: 15s, write_p99: 60ms, lookup_p99: 30ms}
cluster:
  cores_per_node: 0
  jvm_options: [-Xms1g, -Xmx1500m]
  settings: {wal.retained-size: 64MiB, balance.leader-delay: 5s, balance.leader-ramp: 15s}
faults:
  - {at: 10s, duration: 35s, action: pause_repeatedly, node: 1}
  - {at: 85s, duration: 35s, action: throttle, node: 2}
