# The reference workload at a low rate, through every kind of fault. The report has each stall.
extends: memory.yaml
name: faults
warmup: 10s
duration: 2m
writes: {rate: 50000}
tables:
  - {name: inventory, keys: 900000}
  - {name: orders, keys: 100000}
# Requests stall during a failover, but none may fail. Reads of cold history fail while the blob
# store is down, and fit in failed_ratio.
limits: {lookup_p99: null, lookup_p999: null, write_p99: null, delivery_p99: null}
cluster:
  jvm_options: [-Xmx4g]
  settings: {tiering.interval: 2s, wal.retained-size: 64MiB}
faults:
  - {at: 5s, action: kill}
  - {at: 20s, action: pause}
  - {at: 35s, action: partition}
  - {at: 50s, action: stop}
  - {at: 65s, action: stop_blob_store}
  - {at: 80s, action: restore_disk}
  - {at: 100s, action: wipe_disk}
