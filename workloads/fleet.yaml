# The reference workload for 60 servers, with 200 replicas on each. Run it on 64 machines of 4 cores
# (--processes), so that the cold readers have their own. See docs/reference/fleet-benchmark.md.
extends: memory.yaml
name: fleet
warmup: 1m
duration: 15m
steps: {duration: 45s}
clients: {count: 60, real_time: true}
writes: {rate: 1500000, max_in_flight: 100000}
lookups: {max_in_flight: 20000}
tables:
  - {name: inventory, keys: 360000000, buckets: 3600}
  - {name: orders, keys: 40000000, buckets: 400}
readers: # All columns of every change are more than one machine's network carries.
  - {count: 8, parts: 3}
  - {count: 4, start: history, speed: 1.05}
  - {count: 7, projection: a}
  - {count: 7, projection: b}
  - {count: 7, projection: c}
  - {count: 7, projection: d}
# One machine can neither verify the whole stream nor scan 1.4 billion changes every minute.
checks: {verifiers: 10, threads: 2, max_scanned_buckets: 10}
limits: {lookup_p99: 30ms, lookup_p999: null, write_p99: 60ms, delivery_p99: 150ms, history_lag: 2m, request_stall: 2s}
cluster: {nodes: 60}
