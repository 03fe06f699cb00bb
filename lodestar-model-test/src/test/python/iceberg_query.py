"""Answers each JSON line of standard input with one that has "rows" or "error".

Usage: python iceberg_query.py CATALOG_URI [ICEBERG_SPARK_RUNTIME_JAR]

With the jar, a request is {"query"} for Spark. Without it, it is {"table", "columns", "filter"}
for PyIceberg, which reads a view through lodestar_iceberg if "is_view" is set too.
Python's dates end in the year 9999, so dates are epoch days and timestamps are epoch microseconds.
A nested value is a list of its elements, its fields or its pairs of key and value.
Every other value is a string, spelled as the lodestar command spells it.
"""

import base64
import decimal
import json
import sys
import traceback
from collections.abc import Callable
from typing import Any

import pyarrow
from pyspark.sql import SparkSession

from lodestar_iceberg import load_catalog
from lodestar_iceberg.spark import create_spark_settings

Engine = Callable[[dict[str, Any]], pyarrow.Table]


def open_pyiceberg(uri: str) -> Engine:
    catalog = load_catalog(uri)

    def read_relation(request: dict[str, Any]) -> pyarrow.Table:
        name, columns, row_filter = request["table"], request["columns"], request["filter"]
        if request["is_view"]:
            table, _, time = name.partition("@")
            return catalog.scan_rows(
                table, as_of=time or None, columns=columns, row_filter=row_filter
            ).read_all()
        return catalog.load_table(("default", name)).scan(row_filter, tuple(columns)).to_arrow()

    return read_relation


def open_spark(uri: str, iceberg_jar: str) -> Engine:
    settings = create_spark_settings(uri) | {
        "spark.driver.host": "127.0.0.1",
        "spark.driver.extraClassPath": iceberg_jar,
        "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
        "spark.ui.enabled": "false",
        "spark.sql.shuffle.partitions": "2",
    }
    spark = SparkSession.builder.master("local[2]").config(map=settings).getOrCreate()
    return lambda request: spark.sql(request["query"]).toArrow()


def format_value(value: object) -> str | None:
    if value is None:
        return None
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, decimal.Decimal):
        return format(value, "f")
    return json.dumps(value) if isinstance(value, (bool, float)) else str(value)


def convert_scalar(scalar: pyarrow.Scalar) -> object:
    if not scalar.is_valid:
        return None
    if pyarrow.types.is_struct(scalar.type):
        return [convert_scalar(scalar[index]) for index in range(len(scalar))]
    if pyarrow.types.is_nested(scalar.type):
        return [convert_scalar(element) for element in scalar.values]
    return scalar.value if pyarrow.types.is_temporal(scalar.type) else format_value(scalar.as_py())


def convert_column(column: pyarrow.ChunkedArray) -> list[object]:
    if pyarrow.types.is_temporal(column.type) or pyarrow.types.is_nested(column.type):
        return [convert_scalar(scalar) for scalar in column]
    return [format_value(value) for value in column.to_pylist()]


def answer_requests(engine: Engine) -> None:
    for line in sys.stdin:
        response: dict[str, object]
        try:
            table = engine(json.loads(line))
            rows = zip(*map(convert_column, table.columns), strict=True)
            response = {"rows": [dict(zip(table.column_names, row, strict=True)) for row in rows]}
        except Exception:  # noqa: BLE001 (the test reports it, and goes on with the next seed)
            response = {"error": traceback.format_exc()}
        print(json.dumps(response), flush=True)


answer_requests(open_spark(*sys.argv[1:]) if len(sys.argv) > 2 else open_pyiceberg(sys.argv[1]))
