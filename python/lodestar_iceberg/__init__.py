"""Reads the rows of Lodestar tables with PyIceberg. `lodestar_iceberg.spark` is for PySpark."""

from lodestar_iceberg.catalog import LodestarCatalog, load_catalog

__all__ = ["LodestarCatalog", "load_catalog"]
