# A version of the reference workload that fits a laptop. The tiny WAL makes readers cross from
# cold history to the hot log.
name: demo
warmup: 0
duration: 15s
clients: {count: 4}
writes: {rate: 5000, batch_size: 20}
lookups: {per_write: 0.2, batch_size: 4}
tables:
  - name: inventory
    keys: 50000
    buckets: 12
    columns:
      - {name: store_id, type: int, role: key, min: 1, max: 100}
      - {name: sku, type: string, role: key, max: 12}
      - {name: write_id, type: bigint, role: write_id}
      - {name: stock, type: bigint, max: 50}
      - {name: price_cents, type: bigint, min: 49, max: 99999}
      - {name: name, type: string, min: 24, max: 56}
    distribution: {type: zipf, exponent: 0.75}
    operations:
      - {type: upsert, weight: 30}
      - {type: update, weight: 35, set: [price_cents]}
      - {type: update, weight: 20, add: {stock: 3}}
      - {type: update, weight: 10, add: {stock: -5}, require: {column: stock, at_least: 5}}
      - {type: delete, weight: 5}
    projections: {stock: [stock]}
    history_queries:
      - {every: 5s, where: {column: stock, at_least: 40}, sum: price_cents}
readers:
  - {count: 1}
  - {count: 1, projection: stock}
  - {count: 1, start: earliest}
  - {count: 1, start: history, speed: 2}
checks: {threads: 1, final_lookups: 20000}
cluster:
  jvm_options: [-Xmx768m]
  settings: {shards: 2, tiering.interval: 1s, wal.segment-size: 1MiB, wal.retained-size: 0}
faults:
  - {at: 5s, duration: 4s, action: kill}
