# The small frames that one of 60 nodes gets, on 3 local nodes. Its measure is the CPU time per write.
extends: memory.yaml
name: fleet-node
warmup: 90s
duration: 1m
clients: {count: 60}
writes: {rate: 75000, batch_size: 5}
lookups: {batch_size: 1}
tables:
  - {name: inventory, keys: 1800000}
  - {name: orders, keys: 200000}
