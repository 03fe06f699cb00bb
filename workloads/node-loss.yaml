# The reference workload at 200,000 writes/s. A node is killed, and restarted 60 s later. The run
# continues until that node has caught up and leads its buckets again.
extends: memory.yaml
name: node-loss
duration: 3m
writes: {rate: 200000}
limits: {recovery_time: 5s}
faults:
  - {at: 10s, duration: 60s, action: kill, max_stall: 300ms}
