"""Prints rows as JSON Lines, with values spelled as the lodestar command spells them."""

import base64
import datetime
import decimal
import json
from collections.abc import Iterable, Mapping


def encode_value(value: object) -> str:
    if isinstance(value, (bytes, bytearray)):
        return base64.b64encode(value).decode()
    if isinstance(value, datetime.datetime):
        return value.astimezone(datetime.UTC).isoformat()
    if isinstance(value, decimal.Decimal):
        return format(value, "f")
    return str(value)


def print_rows(rows: Iterable[Mapping[str, object]]) -> None:
    for row in rows:
        print(json.dumps(row, default=encode_value))
