"""Evaluates each line of standard input as a Python expression, as a notebook would.

Usage: python evaluate.py CATALOG_URI ICEBERG_CLASS_PATH

The expression gives a list, an Arrow reader or a Spark DataFrame, whose rows are printed as JSON
Lines. An empty line ends each result. That of a failure is one row with the field _error.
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
    # Iceberg's extension must not affect Lodestar's catalog. The catalog `plain` is Iceberg's own.
    "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    "spark.sql.catalog.plain": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.plain.type": "rest",
    "spark.sql.catalog.plain.uri": uri,
    "spark.sql.catalog.plain.cache-enabled": "false",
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
spark = SparkSession.builder.master("local[2]").config(map=settings).getOrCreate()


def run_stream(
    table: str,
    checkpoint: str,
    options: dict[str, str] | None = None,
    catalog: str = "lodestar",
    **trigger: bool,
) -> list[dict[str, object]]:
    """Returns the changes that a stream finds after its checkpoint."""
    rows: list[dict[str, object]] = []
    writer = (
        spark.readStream.options(**options or {})
        .table(f"{catalog}.default.{table}_changelog")
        .writeStream.option("checkpointLocation", f"checkpoints/{checkpoint}")
        .foreachBatch(lambda batch, _: rows.extend(row.asDict() for row in batch.collect()))
    )
    query = (writer.trigger(**trigger) if trigger else writer).start()
    try:
        if trigger:
            query.awaitTermination()
        else:
            query.processAllAvailable()
    finally:
        query.stop()
    return rows


names = {
    "catalog": lodestar_iceberg.load_catalog(uri),
    "spark": spark,
    "DataFrame": DataFrame,
    "run_stream": run_stream,
    "join_as_of": join_as_of,
    "datetime": datetime,
    "decimal": decimal,
    "uuid": uuid,
}
for line in sys.stdin:
    try:
        result = eval(line, names)
        if not isinstance(result, list):
            table = result.toArrow() if isinstance(result, DataFrame) else result.read_all()
            result = table.to_pylist()
        print_rows(result)
    except Exception:  # noqa: BLE001 (the test reports it)
        print_rows([{"_error": traceback.format_exc()}])
    print(flush=True)
