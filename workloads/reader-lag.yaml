# The reference workload at 200,000 writes/s. All live readers but the verifier stop for 10 s, and
# then catch up together. Writes and lookups must stay within their limits in every window.
extends: memory.yaml
name: reader-lag
duration: 2m
writes: {rate: 200000}
limits: {delivery_p99: null, recovery_time: 0}
faults:
  - {at: 10s, duration: 10s, action: pause_readers, max_catch_up: 15s}
  - {at: 45s, duration: 10s, action: pause_readers, max_catch_up: 15s}
  - {at: 80s, duration: 10s, action: pause_readers, max_catch_up: 15s}
