# The reference workload at a low rate, for bin/test-upgrade. Latency is not limited, and no request may fail.
extends: memory.yaml
name: upgrade
warmup: 10s
writes: {rate: 5000}
tables:
  - {name: inventory, keys: 180000, buckets: 18}
  - {name: orders, keys: 20000, buckets: 2}
limits: {lookup_p99: null, lookup_p999: null, write_p99: null, delivery_p99: null, dispatch_lag_p99: 1m, stolen_ratio: 1, failed_ratio: 0}
