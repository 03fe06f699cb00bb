"""Prints a table of the Iceberg catalog.

Usage: python pyiceberg_scan.py CATALOG_URI TABLE [FILTER]
"""

import sys

from json_lines import print_rows
from pyiceberg.catalog import load_catalog

uri, table_name = sys.argv[1:3]
row_filter = sys.argv[3] if len(sys.argv) > 3 else "true"
catalog = load_catalog("lodestar", type="rest", uri=uri)
table = catalog.load_table(f"default.{table_name}")
print_rows(table.scan(row_filter).to_arrow().to_pylist())
