# The reference workload for 60 servers, with 200 replicas on each. Run it with --server and
# --server-cores, on several machines (--processes). Set --keys to what the disks hold.
extends: memory.yaml
name: fleet
warmup: 1m
duration: 15m
clients: {count: 60}
writes: {rate: 1500000}
tables:
  - {name: inventory, keys: 360000000, buckets: 3600}
  - {name: orders, keys: 40000000, buckets: 400}
cluster: {nodes: 60}
