# The reference workload for 30 minutes, at one node's share of the fleet's load. Run it with
# --server, inject faults from outside, and watch the nodes' metrics for growth. A short retention
# bounds the blob store; journal/soak.md has the server settings that go with it.
extends: memory.yaml
name: soak
duration: 30m
writes: {rate: 75000}
tables:
  - {name: inventory, keys: 4500000, options: {retention: 2m}}
  - {name: orders, keys: 500000, options: {retention: 2m}}
checks: {keep_tables: true} # For lodestar audit.
# Requests stall during a failover, but none may fail.
limits: {lookup_p99: null, lookup_p999: null, write_p99: null, delivery_p99: null}
