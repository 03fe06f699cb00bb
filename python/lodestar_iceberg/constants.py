"""Locates a constant among the values of a column type, by the rules of `lodestar scan`."""

import datetime
import decimal
import math
import re
import uuid
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from pyiceberg.expressions import literals
from pyiceberg.utils.datetime import datetime_to_micros

_MICROS_PER_DAY = 86_400_000_000
_DAYS_PER_400_YEARS = 146_097
_TIME_SYNTAX = re.compile(r"([-+]?\d{4,10})(-\d\d-\d\d)(?:([T ]\d\d:\d\d:\d\d)(\.\d+))?([^.,]*)")


class Constant(NamedTuple):
    """No value of the type lies between the constant and `neighbor`.

    `order` is the sign of the constant's comparison with `neighbor`. A date is in days and a
    timestamp in microseconds since the epoch.
    """

    neighbor: Any
    order: int = 0


def locate_constant(field: pa.Field, value: object) -> Constant:
    """Raises ValueError if `value` is not comparable with `field`, which has a storage type."""
    try:
        with decimal.localcontext(decimal.Context(prec=decimal.MAX_PREC)):
            return _locate_value(field.type, value)
    except (ValueError, ArithmeticError) as error:
        raise ValueError(
            f"cannot compare column '{field.name}' of type {field.type} with {value!r}"
        ) from error


def _locate_value(column_type: pa.DataType, value: object) -> Constant:
    if pa.types.is_temporal(column_type):
        unit_micros = _MICROS_PER_DAY if pa.types.is_date(column_type) else 1
        micros = _convert_to_micros(value, unit_micros)
        neighbor = _locate_fixed_point(column_type, micros // unit_micros).neighbor
        return Constant(neighbor, int(micros.compare(neighbor * unit_micros)))
    if isinstance(value, (literals.DateLiteral, literals.TimeLiteral, literals.TimestampLiteral)):
        value = None
    elif isinstance(value, literals.Literal):
        value = value.value
    if pa.types.is_floating(column_type):
        return _locate_floating_point(column_type, value)
    if pa.types.is_integer(column_type) or pa.types.is_decimal(column_type):
        return _locate_fixed_point(column_type, _convert_to_decimal(value))
    return Constant(_convert_exactly(column_type, value))


def _convert_exactly(column_type: pa.DataType, value: object) -> object:
    if pa.types.is_fixed_size_binary(column_type):
        return (uuid.UUID(bytes=value) if isinstance(value, bytes) else uuid.UUID(str(value))).bytes
    if pa.types.is_boolean(column_type):
        return bool(("false", "true").index(str(value).lower()))
    # For a BYTES column, Lodestar would read a string as base64, and Spark as UTF-8.
    expected_type = bytes if pa.types.is_large_binary(column_type) else str
    if isinstance(value, expected_type):
        return value
    raise ValueError(f"expected a value of the type {expected_type.__name__}")


def _convert_to_decimal(value: object) -> Decimal:
    if isinstance(value, float):
        return Decimal(value if value.is_integer() else str(value))
    if isinstance(value, (int, Decimal, str)) and not isinstance(value, bool):
        return Decimal(value)
    raise ValueError("expected a number")


def _convert_to_micros(value: object, unit_micros: int) -> Decimal:
    """An integer counts units since the epoch, as in PyIceberg."""
    if isinstance(value, literals.DateLiteral):
        unit_micros = _MICROS_PER_DAY
    elif isinstance(value, literals.TimestampLiteral):
        unit_micros = 1
    if isinstance(value, literals.Literal) and not isinstance(value, literals.TimeLiteral):
        value = value.value
    if type(value) is int:
        return Decimal(value * unit_micros)
    parts = _TIME_SYNTAX.fullmatch(str(value))
    if parts is None:
        raise ValueError("expected a date or a time in ISO 8601")
    year, month_day, time, fraction, rest = parts.groups("")
    # Python's years end at 9999, and its fractions at microseconds. The calendar is periodic.
    period_count, period_year = divmod(int(year) - 2000, 400)
    parsed = datetime.datetime.fromisoformat(f"{2000 + period_year}{month_day}{time}{rest}")
    micros = datetime_to_micros(parsed) + period_count * _DAYS_PER_400_YEARS * _MICROS_PER_DAY
    return micros + Decimal(fraction or 0).scaleb(6)


def _locate_fixed_point(column_type: pa.DataType, number: Decimal) -> Constant:
    is_decimal = pa.types.is_decimal(column_type)
    if is_decimal:
        maximum = Decimal(10**column_type.precision - 1).scaleb(-column_type.scale)
        minimum = -maximum
    else:
        maximum = Decimal(2 ** (column_type.bit_width - 1) - 1)
        minimum = -maximum - 1
    if number.is_nan():
        number = Decimal("Infinity")
    neighbor = max(minimum, min(number, maximum)).quantize(maximum, decimal.ROUND_DOWN)
    return Constant(neighbor if is_decimal else int(neighbor), int(number.compare(neighbor)))


def _locate_floating_point(column_type: pa.DataType, value: object) -> Constant:
    """A floating-point value equals both its binary value and the decimal that it prints as."""
    number = _convert_to_decimal(value)
    if not number.is_finite():
        return Constant(float(number))
    nearest = _round_to_float(number) if column_type == pa.float32() else np.float64(number)
    neighbor = float(nearest)
    if math.isinf(neighbor):
        return Constant(neighbor, -1 if neighbor > 0 else 1)
    binary, shortest = Decimal(neighbor), Decimal(np.format_float_scientific(nearest))
    # Lodestar prints at least two digits: 4.9E-324 for Python's 5e-324.
    printed = shortest if len(shortest.as_tuple().digits) > 1 else Decimal(f"{neighbor:.1e}")
    if value == neighbor or number in (binary, shortest, printed):
        return Constant(neighbor)
    return Constant(neighbor, int(number.compare(binary if neighbor.is_integer() else printed)))


def _round_to_float(number: Decimal) -> np.float32:
    with np.errstate(over="ignore", under="ignore"):
        rounded = np.float32(float(number))
    if rounded == 0 or np.isinf(rounded):
        return rounded
    # NumPy rounds twice, through a double, which can miss the nearest value.
    return np.float32(pa.scalar(str(number)).cast(pa.float32()).as_py())
