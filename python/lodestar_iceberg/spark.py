"""Settings and point-in-time joins for PySpark."""

import contextlib
import datetime
import functools
import itertools
import re
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from pyspark.errors import AnalysisException
from pyspark.sql import DataFrame, DataFrameReader, SparkSession, functions
from pyspark.sql.sql_formatter import SQLStringFormatter
from pyspark.sql.types import TimestampType

from lodestar_iceberg.keys import format_time
from lodestar_iceberg.replay import VALID_FROM, VALID_TO

_TIME_TRAVEL_OPTIONS = (
    *("timestampAsOf", "versionAsOf", "as-of-timestamp", "snapshot-id", "branch", "tag"),
    *("start-snapshot-id", "end-snapshot-id", "start-timestamp", "end-timestamp"),
)
# Only the catalog's views read tables under such names.
_BASE_TABLE_NAME = re.compile(r"_(snapshot|bases)@\d+@[-0-9a-f]{36}")
_OPTION_NAME = re.compile(rf"\b({'|'.join(_TIME_TRAVEL_OPTIONS)})\b", re.IGNORECASE)

_Arguments = dict[str, Any] | list[Any] | None


def create_spark_settings(uri: str, catalog: str = "lodestar") -> dict[str, Any]:
    """Returns the settings that add the catalog at `uri` to a session."""
    prefix = f"spark.sql.catalog.{catalog}"
    return {
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        prefix: "org.apache.iceberg.spark.SparkCatalog",
        f"{prefix}.type": "rest",
        f"{prefix}.uri": uri,
        # With the cache, repeated queries of a changelog keep reading one commit.
        f"{prefix}.cache-enabled": "false",
        f"{prefix}.hadoop.parquet.page.verify-checksum.enabled": "true",
    }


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


def _refuse_ignored_options() -> None:
    """Wraps both ways to read a view: Spark drops its options before it asks the catalog."""
    read_table = DataFrameReader.table
    run_sql: Callable[..., DataFrame] = SparkSession.sql

    @functools.wraps(read_table)
    def read_checked_table(self: DataFrameReader, tableName: str) -> DataFrame:
        result = read_table(self, tableName)
        names = list(filter(self._jreader.extraOptions().contains, _TIME_TRAVEL_OPTIONS))
        if names:
            _refuse_view(result, tableName, names)
        return result

    @functools.wraps(run_sql)
    def run_checked_sql(
        self: SparkSession, sqlQuery: str, args: _Arguments = None, **kwargs: object
    ) -> DataFrame:
        # The check comes first, because a command such as INSERT runs at once.
        formatter = SQLStringFormatter(self)
        try:
            needs_formatting = kwargs and "WITH" in sqlQuery.upper()
            query = formatter.format(sqlQuery, **kwargs) if needs_formatting else sqlQuery
            for relation, names, marker_count in _find_relations(self, query):
                values = args[marker_count:] if isinstance(args, list) else args
                # Spark reports an unknown table itself.
                with contextlib.suppress(AnalysisException):
                    rows = run_sql(self, f"FROM {relation}", values)
                    _refuse_view(rows, relation.replace(" . ", "."), names)
        finally:
            formatter.clear()
        return run_sql(self, sqlQuery, args, **kwargs)

    DataFrameReader.table = read_checked_table  # type: ignore[method-assign]
    SparkSession.sql = run_checked_sql  # type: ignore[method-assign]


def _find_relations(session: SparkSession, query: str) -> Iterator[tuple[str, list[str], int]]:
    """Yields each relation with time travel options, their names, and the count of `?` before it.

    The parsed plan would hide the options of `IDENTIFIER(...)`, and fail on parameters.
    """
    tokens = _split_tokens(session, query) if _OPTION_NAME.search(query) else []
    for index, (token, next_token) in enumerate(itertools.pairwise(tokens)):
        if token.upper() == "IMMEDIATE":
            yield from _find_relations(session, re.sub(r"\\(.)", r"\1", next_token[1:-1]))
        elif token.upper() == "WITH" and next_token == "(" and index > 0:
            options = list(itertools.takewhile(")".__ne__, tokens[index + 1 :]))
            keys = [key for previous, key in itertools.pairwise(options) if previous in ("(", ",")]
            if names := _OPTION_NAME.findall(" ".join(keys)):
                start = _find_name_start(tokens, index - 1)
                yield " ".join(tokens[start:index]), names, tokens[:start].count("?")


def _find_name_start(tokens: list[str], last_index: int) -> int:
    """Returns the first index of a name such as `a.b` or `IDENTIFIER(:name)`."""
    index, depth = last_index, 0
    while index > 0 and (depth > 0 or tokens[index] in (")", ".") or tokens[index - 1] == "."):
        depth += (tokens[index] == ")") - (tokens[index] == "(")
        index -= 1
    return index


def _split_tokens(session: SparkSession, query: str) -> list[str]:
    """Returns the tokens of Spark's own lexer, without comments."""
    jvm: Any = session._jvm
    parser = jvm.org.apache.spark.sql.catalyst.parser
    text = jvm.org.antlr.v4.runtime.CharStreams.fromString(query)
    tokens = parser.SqlBaseLexer(parser.UpperCaseCharStream(text)).getAllTokens()
    return [token.getText() for token in tokens if token.getChannel() == 0]


def _refuse_view(relation: DataFrame, table_name: str, option_names: list[str]) -> None:
    if _BASE_TABLE_NAME.search(relation._jdf.queryExecution().analyzed().toString()):
        raise ValueError(
            f"Spark ignores the options {option_names} on the view {table_name}; read `NAME@TIME`"
            " for older rows, or NAME_changelog for changes"
        )


def _format_micros(micros: int) -> str:
    epoch = datetime.datetime.fromtimestamp(0, datetime.UTC)
    return format_time(epoch + datetime.timedelta(microseconds=micros))


def _quote_name(name: str) -> str:
    return "`" + name.replace("`", "``") + "`"


_refuse_ignored_options()
