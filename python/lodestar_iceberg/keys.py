"""Bucket keys: their JSON form, and the selection of their rows."""

import base64
import datetime
import decimal
import math
import uuid
from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa

Key = Mapping[str, object]
"""The value of each column of a table's bucket key."""

_ROW_INDEX = "_row_index"


def format_time(time: datetime.datetime) -> str:
    """Returns `time` in ISO 8601 and UTC."""
    if time.utcoffset() is None:
        raise ValueError(f"the time {time} has no time zone")
    return time.astimezone(datetime.UTC).isoformat().replace("+00:00", "Z")


def encode_value(value: object) -> object:
    """Returns `value` as the HTTP API spells it."""
    if isinstance(value, np.generic):
        value = value.item()
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, datetime.datetime):
        return format_time(value)
    if isinstance(value, decimal.Decimal):
        return format(value, "f")
    if isinstance(value, (datetime.date, uuid.UUID)):
        return str(value)
    if isinstance(value, float) and not math.isfinite(value):
        return str(decimal.Decimal(value))
    return value


class KeyFilter:
    """Selects the rows that have one of some bucket keys."""

    def __init__(self, keys: Sequence[Key], schema: pa.Schema) -> None:
        self.columns = list(keys[0]) if keys else []
        self._keys = pa.table(
            {
                name: _convert_column(name, [key[name] for key in keys], schema.field(name).type)
                for name in self.columns
            }
        )

    def select_rows(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        candidates = pa.table({name: _get_storage(batch[name]) for name in self.columns})
        candidates = candidates.append_column(_ROW_INDEX, pa.array(np.arange(batch.num_rows)))
        matches = candidates.join(self._keys, self.columns, join_type="left semi")
        return batch.take(np.sort(matches[_ROW_INDEX].to_numpy()))


def _convert_column(name: str, values: list[object], column_type: pa.DataType) -> pa.Array:
    if isinstance(column_type, pa.BaseExtensionType):
        return pa.array([uuid.UUID(str(value)).bytes for value in values], column_type.storage_type)
    try:
        column = pa.array(values).cast(column_type)
    except pa.ArrowException as error:
        raise ValueError(f"key column '{name}' has the type {column_type}: {error}") from error
    is_binary = pa.types.is_binary(column_type) or pa.types.is_large_binary(column_type)
    # The server would read a string as base64, and Arrow as UTF-8.
    if is_binary and not all(isinstance(value, bytes) for value in values):
        raise ValueError(f"key column '{name}' needs values of the type bytes")
    # A key stores -0.0 as 0.0, and the join compares bits.
    return pa.array(column.to_numpy() + 0) if pa.types.is_floating(column_type) else column


def _get_storage(column: pa.Array) -> pa.Array:
    """Arrow cannot join on its extension type for UUIDs."""
    return column.storage if isinstance(column, pa.ExtensionArray) else column
