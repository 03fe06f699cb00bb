"""Prints a table's rows, versions or changes with the package lodestar_iceberg."""

import argparse
import json
from typing import Any

from json_lines import print_rows

import lodestar_iceberg

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("uri", help="the catalog, http://HOST:7480/iceberg")
parser.add_argument("table")
kind = parser.add_mutually_exclusive_group()
kind.add_argument("--as-of", metavar="TIME")
kind.add_argument("--versions", nargs=2, metavar=("START", "END"))
kind.add_argument("--changes", action="store_true")
parser.add_argument("--columns", nargs="+")
parser.add_argument("--where", default="true")
parser.add_argument("--keys", type=json.loads, help="a JSON array of bucket keys")
arguments = parser.parse_args()

catalog = lodestar_iceberg.load_catalog(arguments.uri)
selection: dict[str, Any] = {
    "columns": arguments.columns,
    "row_filter": arguments.where,
    "keys": arguments.keys,
}
if arguments.versions:
    reader = catalog.scan_versions(arguments.table, *arguments.versions, **selection)
elif arguments.changes:
    reader = catalog.scan_changes(arguments.table, **selection)
else:
    reader = catalog.scan_rows(arguments.table, as_of=arguments.as_of, **selection)
for batch in reader:
    print_rows(batch.to_pylist())
