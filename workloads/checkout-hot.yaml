# The checkouts of checkout.yaml, with the same SKU in every basket.
extends: checkout.yaml
name: checkout-hot

writes: {rate: 5000}

tables:
  - {name: inventory, shared_keys: 1}
