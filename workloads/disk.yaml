# The reference workload with an index of 12 GiB on each node, four times the node's memory.
extends: memory.yaml
name: disk
writes: {rate: 120000}
tables:
  - {name: inventory, keys: 58500000}
  - {name: orders, keys: 6500000}
cluster:
  # A 2.5 GiB heap leaves 0.5 GiB of the 3 GiB for native memory.
  jvm_options: [-Xms2560m, -Xmx2560m]
  # The index bypasses the page cache, which would otherwise hold all of it on a large machine.
  settings: {index.direct-io: true}
