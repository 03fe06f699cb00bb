# Checkouts on the keys and cores of memory.yaml. Each is one transaction, which takes stock of
# 15 SKUs and inserts an order. No SKU sells out, so every checkout makes 16 changes.
extends: memory.yaml
name: checkout
warmup: 60s
duration: 3m

writes: {rate: 10000, batch_size: 1}
lookups: {per_write: 0}

tables:
  - name: inventory
    per_transaction: 15
    columns:
      - {name: store_id, type: int, role: key, min: 1, max: 1000}
      - {name: sku, type: string, role: key, max: 12}
      - {name: write_id, type: bigint, role: write_id}
      - {name: stock, type: bigint, min: 100000000, max: 100000500}
      - {name: reserved, type: int, max: 50}
      - {name: price_cents, type: bigint, min: 49, max: 99999}
      - {name: status, type: int, max: 7}
      - {name: expires_at, type: timestamp, min: 1800000000000000, max: 1830000000000000}
      - {name: name, type: string, min: 24, max: 56}
      - {name: supplier, type: string, min: 16, max: 48}
      - {name: location, type: string, min: 16, max: 48}
      - {name: attributes, type: string, min: 24, max: 56}
    operations:
      - {type: increment, add: {stock: -1, reserved: 1}, require: {column: stock, at_least: 1}}
    history_queries:
      - {every: 1m, where: {column: stock, at_least: 100000400}, sum: price_cents}

  - name: orders
    per_transaction: 1
    operations:
      - {type: insert}

readers:
  - {count: 1}

limits: {write_p99: 60ms}
