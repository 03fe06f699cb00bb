# The reference workload's writes and lookups on 404 servers of 2 cores, with 371 replicas on each.
# Run it on 76 machines of 4 cores, so that no reader shares its machine with a client.
extends: fleet.yaml
name: fleet-large
warmup: 90s
duration: 5m
# A client's rows for one node are 16 ms apart, so only a long interval lets them share packets.
clients: {options: {write_coalescing_interval: 100ms, request_timeout: 2m}}
tables:
  - {name: inventory, keys: 54000000, buckets: 45000}
  - {name: orders, keys: 6000000, buckets: 5000}
readers:
  - {count: 2, parts: 5}
  - {count: 1, start: history, speed: 1.05}
checks: {max_scanned_buckets: 50}
limits: {lookup_p99: null, write_p99: null, delivery_p99: null, request_stall: null}
cluster: {nodes: 404}
