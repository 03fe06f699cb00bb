"""Settings and point-in-time joins for PySpark."""

import datetime
from collections.abc import Sequence
from typing import Any

from pyspark.sql import DataFrame, functions
from pyspark.sql.types import TimestampType

from lodestar_iceberg.keys import format_time
from lodestar_iceberg.replay import VALID_FROM, VALID_TO


def create_spark_settings(uri: str, catalog: str = "lodestar") -> dict[str, Any]:
    """Returns the settings that add the catalog at `uri` to a session.

    The session also needs the jars lodestar-spark and iceberg-spark-runtime.
    """
    prefix = f"spark.sql.catalog.{catalog}"
    return {prefix: "io.lodestar.spark.LodestarCatalog", f"{prefix}.uri": uri}


def join_as_of(
    events: DataFrame,
    table: str,
    on: Sequence[str],
    time_column: str,
    *,
    columns: Sequence[str] | None = None,
    prefix: str = "",
    catalog: str = "lodestar",
) -> DataFrame:
    """Adds to each event the row that `table` had at its time, or nulls if it had none.

    The row is that of `lodestar scan --as-of`: it reflects every change up to and including that
    time. This fails if any event is beyond the retention, or later than what is tiered.

    Args:
        events: Evaluated once, by this call, and kept in the executors' memory and on their disks.
        on: The columns of the table's primary key, which `events` has under the same names. With
            only some of them, an event gets each matching row.
        time_column: A column of `events` with the type TIMESTAMP.
        columns: The columns to add. By default, all that are not in `on`.
        prefix: Precedes the name of each added column.
    """
    time_type = events.schema[time_column].dataType
    if not isinstance(time_type, TimestampType):
        raise TypeError(
            f"time_column '{time_column}' has the type {time_type.simpleString()};"
            " expected timestamp"
        )
    # Each action would read a live source again, and find events beyond the range of versions.
    # A cache would also serve these rows to the session's later queries of that source.
    events = events.localCheckpoint()
    event_time = events[_quote_name(time_column)]
    micros = functions.unix_micros(event_time)
    start, end = events.agg(functions.min(micros), functions.max(micros)).collect()[0]
    session = events.sparkSession
    namespace = f"{_quote_name(catalog)}.default"
    if start is None:
        # No event has a time, so only the table's columns are needed.
        versions = session.table(f"{namespace}.{_quote_name(table)}").limit(0)
        is_current = functions.lit(False)
    else:
        view = f"{table}@{_format_micros(start)}..{_format_micros(end)}"
        versions = session.table(f"{namespace}.{_quote_name(view)}")
        is_current = (versions[VALID_FROM] <= event_time) & (event_time < versions[VALID_TO])
    if columns is None:
        columns = [name for name in versions.columns if name not in (*on, VALID_FROM, VALID_TO)]
    event_names = {name.lower() for name in events.columns}
    if duplicates := [name for name in columns if (prefix + name).lower() in event_names]:
        raise ValueError(f"events also has the columns {duplicates}; pass prefix or columns")
    has_key = [events[_quote_name(name)] == versions[name] for name in on]
    return events.join(versions, [*has_key, is_current], "left").select(
        *(events[_quote_name(name)] for name in events.columns),
        *(versions[name].alias(prefix + name) for name in columns),
    )


def _format_micros(micros: int) -> str:
    epoch = datetime.datetime.fromtimestamp(0, datetime.UTC)
    return format_time(epoch + datetime.timedelta(microseconds=micros))


def _quote_name(name: str) -> str:
    return "`" + name.replace("`", "``") + "`"
