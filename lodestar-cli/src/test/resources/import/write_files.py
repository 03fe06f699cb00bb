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


def write_byte_stream_split() -> None:
    nanos = [1_798_761_600_000_001_000, None, -1000]
    table = pa.table(
        {
            "id": pa.array([1, 2, 300], pa.int32()),
            "big": [-1234567890123, None, 7],
            "price": pa.array([Decimal("19.99"), None, Decimal("-0.07")], pa.decimal128(9, 2)),
            "due": [date(2027, 1, 31), None, date(1969, 12, 31)],
            "seen": pa.array(nanos, pa.timestamp("ns", "UTC")),
            "absent": pa.nulls(3, pa.int32()),
        }
    )
    codecs = ["none", "snappy", "gzip", "brotli", "zstd", "lz4"]
    for version in ("1.0", "2.0"):
        pq.write_table(
            table.cast(table.schema.set(0, table.field(0).with_nullable(False))),
            DIRECTORY / f"byte-stream-split-{version}.parquet",
            row_group_size=2,
            use_dictionary=False,
            column_encoding="BYTE_STREAM_SPLIT",
            compression=dict(zip(table.column_names, codecs, strict=True)),
            data_page_version=version,
            store_schema=False,
        )


def write_nanoseconds() -> None:
    time_type = pa.timestamp("ns", "UTC")
    table = pa.table({"id": pa.array([-1000], time_type), "seen": pa.array([123456789], time_type)})
    pq.write_table(table, DIRECTORY / "nanoseconds.parquet")
    pq.write_table(
        table, DIRECTORY / "nanoseconds-int96.parquet", use_deprecated_int96_timestamps=True
    )


def write_nested_files() -> None:
    item_type = pa.struct(
        {"seen": pa.timestamp("ns", "UTC"), "price": pa.decimal256(40, 2), "count": pa.uint8()}
    )
    items = [{"seen": -1000, "price": Decimal("19.99"), "count": 200}, None]
    map_type = pa.map_(pa.string(), pa.list_(pa.date32()))
    table = pa.table(
        {
            "id": [1, 2, 3],
            "items": pa.array([items, [], None], pa.list_(item_type)),
            "days": pa.array([[("b", [date(1500, 3, 1)]), ("a", None)], [], None], map_type),
            "precise": pa.array([[1001], None, None], pa.list_(pa.timestamp("ns", "UTC"))),
            "repeated": pa.array([[("a", []), ("a", None)], None, None], map_type),
        },
        metadata={"org.apache.spark.legacyDateTime": "", "org.apache.spark.timeZone": "UTC"},
    )
    for name, uses_int96 in [("nested", False), ("nested-int96", True)]:
        pq.write_table(
            table,
            DIRECTORY / f"{name}.parquet",
            row_group_size=2,
            use_deprecated_int96_timestamps=uses_int96,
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
write_byte_stream_split()
write_nanoseconds()
write_nested_files()
write_spark_files()
