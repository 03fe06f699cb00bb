# Full-row upserts in a closed loop, with tiering and fsync on, for comparisons with other stores.
# The stream is verified after the measurement, so that no reader runs during it.
name: write-only
warmup: 15s
duration: 1m

clients: {count: 30, max_rows_per_request: 100}
writes: {closed_loop: true, batch_size: 1000, max_in_flight: 8000}

tables:
  - name: inventory
    keys: 10000000
    buckets: 200
    columns: # 133 bytes on average
      - {name: store_id, type: int, role: key, min: 1, max: 1000}
      - {name: item_id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: stock, type: bigint, max: 500}
      - {name: reserved, type: int, max: 50}
      - {name: price_cents, type: bigint, min: 49, max: 99999}
      - {name: available, type: boolean}
      - {name: expires_at, type: timestamp, min: 1800000000000000, max: 1830000000000000}
      - {name: name, type: string, min: 16, max: 48}
      - {name: location, type: string, min: 12, max: 28}
      - {name: attributes, type: string, min: 16, max: 48}
    distribution: {type: zipf, exponent: 0.99}
    operations:
      - {type: upsert}

limits: {history_lag: 5m}

cluster:
  nodes: 3
  cores_per_node: 4
  jvm_options: [-Xmx20g]
