"""Runs each line of standard input as a Spark SQL query. An empty line ends each result.

The result of a query that fails is one row with the field _error.

Usage: python spark_query.py CATALOG_URI ICEBERG_SPARK_RUNTIME_JAR
"""

import sys

from json_lines import print_rows
from py4j.protocol import Py4JJavaError  # type: ignore[import-untyped]
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession

uri, iceberg_jar = sys.argv[1:]
spark = (
    SparkSession.builder.master("local[2]")
    .config("spark.driver.host", "127.0.0.1")
    .config("spark.ui.enabled", "false")
    .config("spark.driver.extraClassPath", iceberg_jar)
    .config(
        "spark.sql.extensions",
        "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    )
    .config("spark.sql.catalog.lodestar", "org.apache.iceberg.spark.SparkCatalog")
    .config("spark.sql.catalog.lodestar.type", "rest")
    .config("spark.sql.catalog.lodestar.uri", uri)
    # Without this, repeated queries of a table keep seeing one snapshot.
    .config("spark.sql.catalog.lodestar.cache-enabled", "false")
    .getOrCreate()
)
exit_code = 0
for query in sys.stdin:
    try:
        print_rows(row.asDict() for row in spark.sql(query).collect())
    except (Py4JJavaError, PySparkException) as error:
        print_rows([{"_error": str(error)}])
        exit_code = 1
    print(flush=True)
sys.exit(exit_code)
