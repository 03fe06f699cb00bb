# One node stalls four times for 200 ms, every 15 s. Its syncs take as long as the stalls.
# No leader may move: no node logs that it or its disk is slow.
extends: failover.yaml
name: brief-stalls
duration: 50s
cluster:
  cores_per_node: 0
  jvm_options: [-Xms1g, -Xmx1500m]
  settings: {wal.retained-size: 64MiB}
faults:
  - {at: 5000ms, duration: 200ms, action: pause, node: 1}
  - {at: 5500ms, duration: 200ms, action: pause, node: 1}
  - {at: 6000ms, duration: 200ms, action: pause, node: 1}
  - {at: 6500ms, duration: 200ms, action: pause, node: 1}
  - {at: 20000ms, duration: 200ms, action: pause, node: 1}
  - {at: 20500ms, duration: 200ms, action: pause, node: 1}
  - {at: 21000ms, duration: 200ms, action: pause, node: 1}
  - {at: 21500ms, duration: 200ms, action: pause, node: 1}
  - {at: 35000ms, duration: 200ms, action: pause, node: 1}
  - {at: 35500ms, duration: 200ms, action: pause, node: 1}
  - {at: 36000ms, duration: 200ms, action: pause, node: 1}
  - {at: 36500ms, duration: 200ms, action: pause, node: 1}
