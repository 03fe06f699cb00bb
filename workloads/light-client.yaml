# One client with single rows. Alone it times an idle cluster; with --server, one that is overloaded.
name: light-client
warmup: 3s
duration: 8s
clients: {count: 1, threads: 1, pinned: false}
writes: {rate: 100}
lookups: {rate: 200}
tables:
  - name: light
    keys: 100
    buckets: 12
    columns:
      - {name: id, type: bigint, role: key}
      - {name: write_id, type: bigint, role: write_id}
      - {name: payload, type: string, min: 200, max: 200}
    operations:
      - {type: upsert}
checks: {enabled: false}
