# While the blob store is down, one node is killed and repaired, and another loses its disk.
# The indexes must come from peers, and history must catch up afterwards.
extends: faults.yaml
name: repair-in-blob-outage
warmup: 20s
duration: 130s
writes: {rate: 10000}
tables:
  - {name: inventory, keys: 900000, buckets: 18, history_queries: []}
  - {name: orders, keys: 100000, buckets: 6}
# No reader needs the blob store, so no request may fail.
readers: [{count: 2}]
limits: {failed_ratio: 0}
cluster:
  nodes: 4
  jvm_options: [-Xmx1500m]
  settings: {repair.delay: 10s, wal.retained-size: 16MiB}
faults:
  - {at: 5s, duration: 85s, action: stop_blob_store}
  - {at: 10s, duration: 100s, action: kill, node: 2}
  - {at: 60s, duration: 2s, action: wipe_disk, node: 3}
