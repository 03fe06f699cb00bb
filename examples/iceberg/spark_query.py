"""Runs each line of standard input as a Spark SQL query. An empty line ends each result.

Usage: python spark_query.py CATALOG_URI ICEBERG_SPARK_RUNTIME_JAR
"""

import sys

from json_lines import print_rows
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
for query in sys.stdin:
    print_rows(row.asDict() for row in spark.sql(query).collect())
    print(flush=True)
