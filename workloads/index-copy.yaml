# One replica of 10 GB is copied from its peers under load: a node restarts on an empty disk.
# The report's first fault has index_bytes and index_rebuild_seconds. Needs about 60 GB of disk.
name: index-copy
warmup: 60s
duration: 90s

clients: {count: 6, max_rows_per_request: 100}
writes: {rate: 10000, batch_size: 20}
lookups: {per_write: 0.2, batch_size: 5}

tables:
  - name: documents
    keys: 10000000
    buckets: 1
    columns: # 1 kB on average
      - {name: id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: stock, type: bigint, max: 500}
      - {name: status, type: int, max: 7}
      - {name: body, type: string, min: 800, max: 1150}
    distribution: {type: zipf, exponent: 0.99}
    operations:
      - {type: upsert, weight: 15}
      - {type: update, weight: 40, set: [status]}
      - {type: update, weight: 40, add: {stock: 3}}
      - {type: delete, weight: 5}

readers: [{count: 1}]

limits: {lookup_p99: 3ms, lookup_p999: 20ms, write_p99: 20ms, delivery_p99: 100ms, failed_ratio: 0.0001, recovery_time: 5s}

faults:
  - {at: 10s, duration: 2s, action: wipe_disk, node: 3}

cluster:
  nodes: 3
  cores_per_node: 4
  jvm_options: [-Xmx2560m]
  settings: {index.direct-io: true, wal.retained-size: 256MiB}
