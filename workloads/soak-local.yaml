# The soak on one machine, which starts its own cluster and injects the faults. The last ten
# minutes have no restart, so that growth shows in the report's timeline.
extends: soak.yaml
name: soak-local
warmup: 45s
writes: {rate: 100000}
clients: {pinned: false}
cluster:
  cores_per_node: 0
  jvm_options: [-Xmx6g, "-XX:ActiveProcessorCount=4"]
  settings:
    wal.retained-size: 2GiB
    history.plan-lifetime: 1m
    history.base-min-changes: 50000
    history.compaction-interval: 2m
faults:
  - {at: 100s, action: kill, duration: 20s}
  - {at: 200s, action: pause, duration: 10s}
  - {at: 300s, action: stop, duration: 20s}
  - {at: 400s, action: wipe_disk, duration: 10s}
  - {at: 600s, action: kill, duration: 30s}
  - {at: 700s, action: stop_blob_store, duration: 10s}
  - {at: 800s, action: restore_disk, duration: 20s}
  - {at: 1000s, action: stop, duration: 10s}
  - {at: 1100s, action: kill, duration: 10s}
  - {at: 1300s, action: pause, duration: 20s}
  - {at: 1500s, action: pause, duration: 10s}
