"""Bucket keys: their JSON form, and the selection of their rows."""

import base64
import datetime
import decimal
import math
import uuid
from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa
from pyiceberg.schema import Schema

from lodestar_iceberg.constants import locate_constant
from lodestar_iceberg.filters import create_storage_schema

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
    # The shortest digits of a large whole float spell another integer.
    return int(value) if isinstance(value, float) and value.is_integer() else value


class KeyFilter:
    """Selects the rows that have one of some bucket keys."""

    def __init__(self, keys: Sequence[Key], schema: Schema) -> None:
        fields = create_storage_schema(schema)
        self.columns = list(keys[0]) if keys else []
        self._keys = pa.table(
            {
                name: _convert_column(fields.field(name), [key[name] for key in keys])
                for name in self.columns
            }
        )

    def select_rows(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        candidates = pa.table({name: batch[name] for name in self.columns})
        candidates = candidates.append_column(_ROW_INDEX, pa.array(np.arange(batch.num_rows)))
        matches = candidates.join(self._keys, self.columns, join_type="left semi")
        return batch.take(np.sort(matches[_ROW_INDEX].to_numpy()))


def _convert_column(field: pa.Field, values: list[object]) -> pa.Array:
    neighbors = []
    for value in values:
        constant = locate_constant(field, value.item() if isinstance(value, np.generic) else value)
        if pa.types.is_floating(field.type):
            # As in a write, the key is rounded and -0.0 becomes 0.0. The join compares bits.
            neighbors.append(constant.neighbor + 0.0)
        elif constant.order == 0:
            neighbors.append(constant.neighbor)
        else:
            raise ValueError(f"key column '{field.name}' of type {field.type} cannot hold {value}")
    return pa.array(neighbors, field.type)
