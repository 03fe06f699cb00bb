# One shard whose write rate rises eightfold for 8 s, three times. No request may stall.
name: rate-step
warmup: 10s
duration: 120s
clients: {count: 4}
writes: {rate: 4000, batch_size: 20, max_in_flight: 100000}
lookups: {rate: 200}
burst: {every: 41s, duration: 8s, factor: 8}
tables:
  - name: rows
    keys: 500000 # Twice the row cache.
    buckets: 4
    replicas: 1
    columns:
      - {name: id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: payload, type: string, min: 1000, max: 1000}
    operations:
      - {type: upsert}
limits: {request_stall: 100ms}
cluster:
  nodes: 1
  jvm_options: [-Xms3g, -Xmx3g]
  settings: {shards: 1, index.memory: 256MiB}
  check_free_space: false
