# Small writes to large rows, with a timeout of 2 s, in a burst far above the capacity of three one-core nodes.
# Run it with --cores-per-node 1. The capacity is the rate with --override clients.options.request_timeout=30s. See journal/deadlines.md.
name: overload-timeout
warmup: 5s
duration: 45s
interval: 5s
clients: {count: 24, pinned: false, threads: 2, options: {request_timeout: 2s}}
writes: {rate: 10000, batch_size: 20, max_in_flight: 1000000}
lookups: {rate: 200, batch_size: 5}
burst: {every: 35s, duration: 20s, factor: 12}
tables:
  - name: rows
    keys: 10000
    buckets: 48
    columns:
      - {name: id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: stock, type: bigint, max: 500}
      - {name: body, type: string, min: 2000, max: 2000}
    operations:
      - {type: update, add: {stock: 1}}
checks: {enabled: false}
cluster: {jvm_options: [-Xms2g, -Xmx2g], settings: {wal.retained-size: 256MiB}}
