# 600 clients lose all their connections at once. See journal/deadlines.md.
extends: bulk-load-online.yaml
name: reconnect
warmup: 20s
duration: 40s
clients: {count: 600, threads: 2}
writes: {rate: 20000, batch_size: 5}
lookups: {rate: 4000, batch_size: 2}
tables: [{name: inventory, keys: 200000, buckets: 48}]
readers: [{count: 4, projection: a}]
limits: {write_p99: null, lookup_p99: null}
checks: {enabled: true}
cluster:
  settings: {index.direct-io: false, shards: 1, shards.pinned: false}
faults:
  - {at: 5s, duration: 10s, action: disconnect_clients, max_stall: 2s}
  - {at: 25s, duration: 10s, action: disconnect_clients, max_stall: 2s}
