# The reference workload on 3 nodes of 4 cores, with 20 million keys that fit in memory.
# The other profiles extend this file. docs/reference/benchmark.md describes the fields.
name: memory
warmup: 90s
duration: 10m

clients: {count: 30, max_rows_per_request: 100}
writes: {rate: 600000, batch_size: 100}
lookups: {per_write: 0.2, batch_size: 20}

tables:
  - name: inventory
    weight: 90
    keys: 18000000
    buckets: 180
    columns: # 200 bytes on average
      - {name: store_id, type: int, role: key, min: 1, max: 1000}
      - {name: sku, type: string, role: key, max: 12}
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
    distribution: {type: zipf, exponent: 0.75, hot_set_interval: 1m}
    operations:
      - {type: upsert, weight: 30}
      - {type: update, weight: 20, set: [price_cents, status]}
      - {type: update, weight: 15, set: [location, expires_at]}
      - {type: update, weight: 20, add: {stock: 3}}
      - {type: update, weight: 10, add: {stock: -5, reserved: 5}, require: {column: stock, at_least: 5}}
      - {type: delete, weight: 5}
    projections: # With the key and the write id, 4 of 12 columns and about a third of the bytes.
      a: [name]
      b: [supplier]
      c: [location]
      d: [attributes]
    history_queries:
      - {every: 1m, where: {column: stock, at_least: 400}, sum: price_cents}

  - name: orders
    weight: 10
    keys: 2000000
    buckets: 20
    columns: # 200 bytes on average
      - {name: store_id, type: int, role: key, min: 1, max: 1000}
      - {name: order_id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: customer_id, type: bigint, max: 50000000}
      - {name: item_count, type: int, min: 1, max: 60}
      - {name: total_cents, type: bigint, min: 100, max: 50000}
      - {name: status, type: int, max: 7}
      - {name: deliver_at, type: timestamp, min: 1800000000000000, max: 1830000000000000}
      - {name: address, type: string, min: 24, max: 56}
      - {name: courier, type: string, min: 16, max: 48}
      - {name: note, type: string, min: 16, max: 48}
      - {name: items, type: string, min: 24, max: 64}
    distribution: {type: zipf, exponent: 0.75, hot_set_interval: 1m}
    operations:
      - {type: insert, weight: 20}
      - {type: upsert, weight: 10}
      - {type: update, weight: 20, set: [status, deliver_at]}
      - {type: update, weight: 15, set: [courier]}
      - {type: update, weight: 20, add: {item_count: 1, total_cents: 250}}
      - {type: update, weight: 10, add: {item_count: -1}, require: {column: item_count, at_least: 1}}
      - {type: delete, weight: 5}
    projections:
      a: [address]
      b: [courier]
      c: [note]
      d: [items]

readers:
  - {count: 8}
  - {count: 4, start: history, speed: 1.05}
  - {count: 7, projection: a}
  - {count: 7, projection: b}
  - {count: 7, projection: c}
  - {count: 7, projection: d}

limits:
  lookup_p99: 3ms
  lookup_p999: 20ms
  write_p99: 20ms
  delivery_p99: 100ms
  history_lag: 5m
  failed_ratio: 0.0001

cluster:
  nodes: 3
  cores_per_node: 4
  jvm_options: [-Xmx16g, "-XX:InitialRAMPercentage=100"] # Commits the whole heap, as in production.
