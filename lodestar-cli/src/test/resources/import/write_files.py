"""Writes the Parquet files of ForeignFileTest into this directory. Needs PyArrow and PySpark."""

import shutil
import tempfile
from datetime import date
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession

DIRECTORY = Path(__file__).parent


def write_arrow_files() -> None:
    def create_decimals(precision: int, scale: int, *texts: str) -> pa.Array:
        return pa.array([*map(Decimal, texts), None], pa.decimal256(precision, scale))

    decimals = {
        "id": [1, 2, 3],
        "nested": [{"values": [1]}, None, None],
        "price": create_decimals(40, 2, "19.99", "-0.07"),
        "weight": create_decimals(65, 30, "19.99", "-2.5"),
        "code": create_decimals(76, 0, "1234567890123456789", "1234567890123456790"),
    }
    pq.write_table(pa.table(decimals), DIRECTORY / "wide-decimals.parquet")
    pq.write_table(
        pa.table({"id": [1, 2], "name": ["milk", "oatmeal"]}),
        DIRECTORY / "checksums.parquet",
        compression="none",
        write_statistics=False,
        write_page_checksum=True,
    )
    pq.write_table(
        pa.table(
            {
                "id": [1] * 30_000,
                "name": pa.DictionaryArray.from_arrays([0] * 30_000, ["x" * 200_000]),
            }
        ),
        DIRECTORY / "large-dictionary.parquet",
        compression="zstd",
        store_schema=False,
    )


def write_rare_types() -> None:
    columns = {
        "id": [1, 2],
        "seen": pa.array([2**63 - 1, 1 - 2**63], pa.timestamp("ns", "UTC")),
        "note": pa.array(['{"a": 1}', None], pa.json_()),
        "stock": [5, 6],
    }
    pq.write_table(
        pa.table(columns),
        DIRECTORY / "rare-types.parquet",
        use_dictionary=False,
        column_encoding={"stock": "BYTE_STREAM_SPLIT"},
    )
    times_type = pa.struct({"local": pa.timestamp("us"), "days": pa.list_(pa.date32())})
    nested = {
        "old_days": pa.array(
            [{"key": {"days": [date(1500, 3, 1)]}}], pa.map_(pa.string(), times_type)
        ),
        "valid_times": pa.array([{"local": -(10**16), "days": [date(2027, 1, 1)]}], times_type),
    }
    pq.write_table(
        pa.table(nested, metadata={"org.apache.spark.legacyDateTime": ""}),
        DIRECTORY / "legacy-nested.parquet",
    )


def write_spark_files() -> None:
    spark = (
        SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").getOrCreate()
    )
    spark.conf.set("spark.sql.session.timeZone", "Europe/Berlin")
    spark.conf.set("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY")
    spark.conf.set("spark.sql.parquet.int96RebaseModeInWrite", "LEGACY")
    rows = spark.sql(
        "SELECT 1 id, date(text) day, timestamp(text || ' 12:00:00Z') seen, to_timestamp_ntz(text || ' 12:00:00') local"
        " FROM VALUES '0001-01-01', '1500-03-01', '1850-06-01', '2027-01-01' dates(text)"
    )
    for name, timestamp_type in [("int96", "INT96"), ("micros", "TIMESTAMP_MICROS")]:
        spark.conf.set("spark.sql.parquet.outputTimestampType", timestamp_type)
        with tempfile.TemporaryDirectory() as output_directory:
            rows.coalesce(1).write.mode("overwrite").parquet(output_directory)
            shutil.copy(
                next(Path(output_directory).glob("*.parquet")), DIRECTORY / f"legacy-{name}.parquet"
            )


write_arrow_files()
write_rare_types()
write_spark_files()
