# The reference workload at a low rate, for repeated trials of one fault. docs/concepts/fault-model.md has
# the command that adds the faults. Fixed bucket counts make --keys scale the size of each index.
extends: faults.yaml
name: failover
writes: {rate: 20000}
tables:
  - {name: inventory, keys: 90000, buckets: 18, history_queries: []}
  - {name: orders, keys: 10000, buckets: 2}
readers: [{count: 2}]
cluster:
  cores_per_node: 2
  jvm_options: [-Xms7g, -Xmx7g]
  settings: {tiering.interval: 10s, wal.retained-size: 512MiB, balance.leader-delay: 5s}
faults: []
