# At a constant rate, the rows grow from 1 kB to 16 kB for 8 s, three times.
extends: rate-step.yaml
name: row-size-step
burst: {factor: 1}
tables:
  - name: large_rows
    weight: 0.001
    burst_weight: 1000
    keys: 30000
    buckets: 4
    replicas: 1
    columns:
      - {name: id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: payload, type: string, min: 16000, max: 16000}
    operations:
      - {type: upsert}
