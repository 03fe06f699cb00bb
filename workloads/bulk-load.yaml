# A bulk load of new keys at low priority. bin/time-bulk-load runs it beside bulk-load-online.yaml.
# The control: --override clients.options.priority=normal. See journal/priorities.md.
extends: bulk-load-online.yaml
name: bulk-load
warmup: 1s
duration: 30s
clients: {count: 2, options: {priority: low}}
writes: {closed_loop: true, rate: 0, batch_size: 1000, max_in_flight: 50000}
lookups: {rate: 0}
tables: [{name: inventory, keys: 10000, operations: [{type: insert}]}]
readers: []
limits: {write_p99: null, lookup_p99: null}
