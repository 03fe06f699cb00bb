# Lookups alone, in a closed loop, on the table of write-only.yaml.
extends: write-only.yaml
name: lookups
writes: {closed_loop: false}
lookups: {closed_loop: true, batch_size: 1000, max_in_flight: 4000}
