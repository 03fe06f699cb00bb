# The online traffic beside bulk-load.yaml, with the limits of the reference workload. bin/time-bulk-load runs both.
name: bulk-load-online
warmup: 45s
duration: 170s
interval: 5s
clients: {count: 6, pinned: false, threads: 1}
writes: {rate: 25000, batch_size: 20}
lookups: {rate: 5000, batch_size: 5}
tables:
  - name: inventory
    keys: 7000000
    buckets: 12
    distribution: {type: zipf, exponent: 0.99}
    columns:
      - {name: id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: stock, type: bigint, max: 500}
      - {name: reserved, type: int, max: 50}
      - {name: price_cents, type: bigint, min: 49, max: 99999}
      - {name: status, type: int, max: 7}
      - {name: expires_at, type: timestamp, min: 1800000000000000, max: 1830000000000000}
      - {name: name, type: string, min: 24, max: 56}
      - {name: supplier, type: string, min: 16, max: 48}
      - {name: location, type: string, min: 16, max: 48}
      - {name: attributes, type: string, min: 24, max: 56}
    operations:
      - {type: upsert, weight: 35}
      - {type: update, weight: 35, set: [price_cents, status]}
      - {type: update, weight: 20, add: {stock: 3}}
      - {type: update, weight: 10, add: {stock: -5, reserved: 5}, require: {column: stock, at_least: 5}}
    projections: {a: [name]}
readers: [{count: 1, projection: a}]
limits: {write_p99: 20ms, lookup_p99: 3ms}
checks: {enabled: false}
cluster:
  cores_per_node: 2
  settings: {index.direct-io: true, index.memory: 128MiB}
