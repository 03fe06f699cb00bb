# Failovers to cold caches, restarts and a rebuild, with an index of 100 times its memory and all checks.
extends: large-index.yaml
name: large-index-faults
duration: 100s
writes: {rate: 15000}
tables:
  - {name: inventory, keys: 6000000, buckets: 12, replicas: 3}
readers: [{count: 1}]
checks: {enabled: true, keep_tables: false}
faults:
  - {at: 10s, duration: 10s, action: kill}
  - {at: 40s, duration: 5s, action: pause}
  - {at: 60s, duration: 2s, action: wipe_disk}
cluster:
  nodes: 3
  settings: {index.memory: 13MiB}
