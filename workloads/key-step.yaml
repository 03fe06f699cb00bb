# At a constant rate, the writes move from a few cached keys of one bucket to uniform keys for 8 s,
# three times. Flushes and index reads then rise from almost none.
extends: rate-step.yaml
name: key-step
writes: {rate: 32000}
burst: {factor: 1}
tables:
  - {name: rows, weight: 0.001, burst_weight: 1000}
  - name: hot_rows
    keys: 10000
    buckets: 1
    replicas: 1
    columns:
      - {name: id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: payload, type: string, min: 1000, max: 1000}
    distribution: {type: zipf, exponent: 1.2}
    operations:
      - {type: upsert}
