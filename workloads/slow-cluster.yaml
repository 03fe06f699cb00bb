# All nodes keep pausing, at different times. No leader may move: no node logs that it is slow.
extends: slow-node.yaml
name: slow-cluster
duration: 60s
limits: {write_p99: null, lookup_p99: null}
faults:
  - {at: 5s, duration: 40s, action: pause_repeatedly, node: 1}
  - {at: 6s, duration: 40s, action: pause_repeatedly, node: 2}
  - {at: 7s, duration: 40s, action: pause_repeatedly, node: 3}
