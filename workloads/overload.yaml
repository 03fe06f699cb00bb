# 600 clients overload three nodes of one shard with rows of 1 kB. The control has as many rows in flight:
# --override clients.count=12 --override writes.max_in_flight=10000. See journal/admission.md.
name: overload
warmup: 5s
duration: 40s
clients: {count: 600, pinned: false}
writes: {closed_loop: true, batch_size: 50, max_in_flight: 200}
tables:
  - name: rows
    keys: 100000
    buckets: 200
    columns:
      - {name: id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: payload, type: string, min: 1000, max: 1000}
    operations:
      - {type: upsert}
checks: {enabled: false}
cluster:
  jvm_options: [-Xms4g, -Xmx4g]
  settings: {shards: 1, shards.pinned: false, wal.retained-size: 256MiB}
  check_free_space: false
