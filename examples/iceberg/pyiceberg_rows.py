"""Prints a table's rows, as of the tiered offsets or of a time, one bucket at a time.

PyIceberg runs no views, so this script evaluates one from the view's properties.

Usage: python pyiceberg_rows.py CATALOG_URI NAME[@TIME]
"""

import json
import sys
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import urlopen

from json_lines import print_rows
from pyiceberg.catalog import load_catalog

uri, view_name = sys.argv[1:]
try:
    with urlopen(f"{uri}/v1/namespaces/default/views/{quote(view_name)}") as response:
        view = json.load(response)["metadata"]
except HTTPError as error:
    sys.exit(error.read().decode())

properties = view["properties"]
columns = [field["name"] for field in view["schemas"][0]["fields"]]
base_offsets = properties["lodestar.base-offsets"].split(",")
end_offsets = properties["lodestar.end-offsets"].split(",")
catalog = load_catalog("lodestar", type="rest", uri=uri)
bases = catalog.load_table(("default", properties["lodestar.base-table"]))
changelog = catalog.load_table(("default", properties["lodestar.changelog-table"]))

for bucket, base_offset in enumerate(base_offsets):
    base_filter = f"_bucket == {bucket}"
    if "_base_offset" in bases.schema().column_names:
        base_filter += f" and _base_offset == {base_offset}"
    offset_filter = f"_offset >= {base_offset} and _offset < {end_offsets[bucket]}"
    changes = changelog.scan(f"_bucket == {bucket} and {offset_filter}").to_arrow()
    superseded = set(changes["_previous_offset"].to_pylist())
    versions = bases.scan(base_filter).to_arrow().to_pylist() + changes.to_pylist()
    print_rows(
        {column: row[column] for column in columns}
        for row in versions
        if row["_offset"] not in superseded and row.get("_op") != "delete"
    )
