# For bin/time-capped-link: one bucket whose leader would need more than twice its link.
extends: repair.yaml
name: hot-bucket
warmup: 20s
clients: {count: 60}
writes: {rate: 12600, batch_size: 1}
lookups: {rate: 1000}
tables: [{name: inventory, keys: 1000, buckets: 1}]
readers: [{count: 36}]
