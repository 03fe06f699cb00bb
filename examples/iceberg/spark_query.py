"""Runs each line of standard input as a Spark SQL query. An empty line ends each result.

The result of a query that fails is one row with the field _error.

Usage: python spark_query.py CATALOG_URI ICEBERG_CLASS_PATH
"""

import sys

from json_lines import print_rows
from py4j.protocol import Py4JJavaError  # type: ignore[import-untyped]
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession

from lodestar_iceberg.spark import create_spark_settings

uri, class_path = sys.argv[1:]
spark = (
    SparkSession.builder.master("local[2]")
    .config("spark.driver.host", "127.0.0.1")
    .config("spark.ui.enabled", "false")
    .config("spark.driver.extraClassPath", class_path)
    .config(map=create_spark_settings(uri))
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
