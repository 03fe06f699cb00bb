# The value of each field that a workload omits. A list with one element holds the defaults of
# that list's elements; the list itself is empty by default. Fields absent here are required.
name: workload
warmup: 10s
duration: 1m
interval: 1m
clients: {count: 1, threads: 0, pinned: true, real_time: false, max_rows_per_request: 100, options: {}}
writes: {rate: 0, per_write: 0, closed_loop: false, batch_size: 1, max_in_flight: 10000}
lookups: {rate: 0, per_write: 0, closed_loop: false, batch_size: 1, max_in_flight: 10000}
burst: {every: 1m, duration: 0, factor: 1}
ramp: 0
steps: {rates: [], duration: 1m, max_backlog: 10s}
tables:
  - weight: 1
    burst_weight: null
    sorted_preload: false
    per_transaction: 0
    shared_keys: 0
    replicas: 3
    options: {}
    columns:
      - {role: value, min: 0, max: 100}
    distribution: {type: uniform, exponent: 0.99, hot_set_interval: 0}
    operations:
      - {weight: 1, set: [], add: {}, require: null}
    projections: {}
    history_queries:
      - {every: 1m}
readers:
  - {count: 1, projection: null, start: latest, speed: 0, parts: 1}
limits:
  lookup_p99: null
  lookup_p999: null
  write_p99: null
  delivery_p99: null
  history_lag: null
  request_stall: null
  failed_ratio: 0.0001
  dispatch_lag_p99: 2ms
  stolen_ratio: 0.02
  recovery_time: null
  window: 5s
checks:
  enabled: true
  threads: 3
  verifiers: 0
  max_scanned_buckets: 0
  max_tracked_keys: 100000000
  final_lookups: 100000
  final_scan: true
  keep_tables: false
  timeout: 2m
cluster:
  nodes: 3
  cores_per_node: 0
  cores: null
  jvm_options: []
  settings: {}
  check_free_space: true
faults:
  - {duration: 5s, node: 0, max_stall: null, max_catch_up: null}
