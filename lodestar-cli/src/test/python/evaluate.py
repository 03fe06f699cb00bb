"""Evaluates each line of standard input as a Python expression, as a notebook would.

Usage: python evaluate.py CATALOG_URI ICEBERG_CLASS_PATH

The expression gives an Arrow reader or a Spark DataFrame, whose rows are printed as JSON Lines.
An empty line ends each result. That of a failure is one row with the field _error.
"""

import datetime
import decimal
import sys
import traceback
import uuid

from json_lines import print_rows
from pyspark.sql import DataFrame, SparkSession

import lodestar_iceberg
from lodestar_iceberg import replay
from lodestar_iceberg.spark import create_spark_settings, join_as_of

uri, class_path = sys.argv[1:]
settings = create_spark_settings(uri) | {
    "spark.driver.host": "127.0.0.1",
    "spark.driver.extraClassPath": class_path,
    "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
    "spark.ui.enabled": "false",
    "spark.sql.shuffle.partitions": "2",
    # No result may depend on it.
    "spark.sql.session.timeZone": "America/St_Johns",
}
# Gives a small table several groups of buckets.
replay.MAX_GROUP_CHANGE_COUNT = 150
names = {
    "catalog": lodestar_iceberg.load_catalog(uri),
    "spark": SparkSession.builder.master("local[2]").config(map=settings).getOrCreate(),
    "join_as_of": join_as_of,
    "datetime": datetime,
    "decimal": decimal,
    "uuid": uuid,
}
for line in sys.stdin:
    try:
        result = eval(line, names)
        table = result.toArrow() if isinstance(result, DataFrame) else result.read_all()
        print_rows(table.to_pylist())
    except Exception:  # noqa: BLE001 (the test reports it)
        print_rows([{"_error": traceback.format_exc()}])
    print(flush=True)
