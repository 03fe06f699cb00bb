"""Evaluates a filter exactly, with SQL's three-valued logic.

PyIceberg rounds a constant to the column's type, lets nulls satisfy some comparisons, and leaves
NaN and -0.0 to Arrow. It therefore only gets to prune files, with constants of the column's type.
"""

import math
import operator
import re
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from pyiceberg import expressions as ex
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import Schema

from lodestar_iceberg.constants import Constant, locate_constant
from lodestar_iceberg.syntax import Like

_OPERATORS: dict[type, Callable[[Any, Any], Any]] = {
    ex.EqualTo: operator.eq,
    ex.NotEqualTo: operator.ne,
    ex.LessThan: operator.lt,
    ex.LessThanOrEqual: operator.le,
    ex.GreaterThan: operator.gt,
    ex.GreaterThanOrEqual: operator.ge,
}
_PREDICATES_BY_OUTCOMES = {
    (compare(-1, 0), compare(0, 0), compare(1, 0)): predicate
    for predicate, compare in _OPERATORS.items()
}

# Manifests have bounds only for these.
_BOUNDED_COLUMNS = ("_bucket", "_offset", "_timestamp", "_base_offset")

_Translation = tuple[pc.Expression, ex.BooleanExpression]


class RowFilter:
    """A filter that is bound to a schema.

    Attributes:
        condition: Selects the rows, from columns with the types of `storage_schema`.
        file_filter: Holds for at least those rows.
        columns: Those that `condition` reads.
        compared_times: The microseconds with which it compares the column `_timestamp`.
        field_ids: The id of each of the schema's columns, by name.
    """

    def __init__(
        self, expression: ex.BooleanExpression, schema: Schema, *, case_sensitive: bool = True
    ) -> None:
        self._schema = schema
        self._case_sensitive = case_sensitive
        self.storage_schema = create_storage_schema(schema)
        self.field_ids = {field.name: field.field_id for field in schema.fields}
        self.columns: set[str] = set()
        self.compared_times: list[int] = []
        self.condition, self.file_filter = self._translate_expression(expression)

    def _translate_expression(self, expression: ex.BooleanExpression) -> _Translation:
        match expression:
            case ex.AlwaysTrue() | ex.AlwaysFalse():
                return pc.scalar(isinstance(expression, ex.AlwaysTrue)), expression
            case ex.Not():
                return self._translate_expression(~expression.child)
            case ex.And() | ex.Or():
                combine = operator.and_ if isinstance(expression, ex.And) else operator.or_
                left = self._translate_expression(expression.left)
                right = self._translate_expression(expression.right)
                return combine(left[0], right[0]), combine(left[1], right[1])
            case Like():
                matches = _match_text(
                    _match_like, self._bind_column(expression.column), expression.pattern
                )
                return ~matches if expression.is_negated else matches, ex.AlwaysTrue()
            case ex.UnboundPredicate(term=ex.Reference(name=name)):
                field = self._bind_column(name)
                if field.name == "_timestamp":
                    self.compared_times.extend(
                        locate_constant(field, literal).neighbor
                        for literal in _list_literals(expression)
                    )
                return _translate_predicate(expression, field)
        raise TypeError(f"unsupported expression in row_filter: {expression!r}")

    def _bind_column(self, name: str) -> pa.Field:
        field = self._schema.find_field(name, self._case_sensitive)
        if self.field_ids.get(field.name) != field.field_id:
            raise ValueError(f"row_filter cannot test '{name}', which is inside a nested column")
        self.columns.add(field.name)
        return self.storage_schema.field(field.name)


def create_storage_schema(schema: Schema) -> pa.Schema:
    """Arrow cannot compare or join on its extension type for UUIDs, so those become bytes."""
    return pa.schema(
        (field.name, getattr(field.type, "storage_type", field.type))
        for field in schema_to_pyarrow(schema, include_field_ids=False)
    )


def _list_literals(predicate: ex.BooleanExpression) -> list[object]:
    if isinstance(predicate, ex.SetPredicate):
        return list(predicate.literals)
    return [predicate.literal] if isinstance(predicate, ex.LiteralPredicate) else []


def _translate_predicate(predicate: ex.BooleanExpression, field: pa.Field) -> _Translation:
    match predicate:
        case ex.NotNull() | ex.NotNaN() | ex.NotIn() | ex.NotStartsWith():
            condition = ~_translate_predicate(~predicate, field)[0]
        case ex.IsNull():
            condition = pc.field(field.name).is_null()
        case _ if pa.types.is_nested(field.type):
            raise ValueError(
                f"column '{field.name}' is nested and cannot be compared; test it with IS [NOT] NULL"
            )
        case ex.IsNaN():
            condition = pc.field(field.name).is_nan()
        case ex.StartsWith():
            condition = _match_text(pc.starts_with, field, predicate.literal.value)
        case ex.In():
            constants = (locate_constant(field, literal) for literal in predicate.literals)
            return _translate_list(field, [value for value, order in constants if order == 0])
        case ex.LiteralPredicate():
            constant = locate_constant(field, predicate.literal)
            return _translate_comparison(field, _OPERATORS[type(predicate)], constant)
        case _:
            raise TypeError(f"unsupported predicate in row_filter: {predicate!r}")
    return condition, ex.AlwaysTrue()


def _match_text(function: Callable[..., Any], field: pa.Field, pattern: object) -> pc.Expression:
    if not pa.types.is_large_string(field.type):
        raise ValueError(f"LIKE needs a string; column '{field.name}' has the type {field.type}")
    return function(pc.field(field.name), pattern=pattern)


def _match_like(column: pc.Expression, pattern: object) -> pc.Expression:
    """Arrow's `match_like` does not unescape a prefix, suffix or substring pattern."""
    if not isinstance(pattern, str):
        raise TypeError(f"LIKE needs a string as its pattern, not {pattern!r}")
    tokens = re.findall(r"\\?.", pattern, re.DOTALL)
    if tokens[-1:] == ["\\"]:
        raise ValueError(f"the LIKE pattern '{pattern}' ends with an escape character; double it")
    wildcards = {"%": ".*", "_": "."}
    regex = "".join(wildcards.get(token, rf"\x{{{ord(token[-1]):x}}}") for token in tokens)
    return pc.match_substring_regex(column, pattern=rf"(?s)\A{regex}\z")


def _translate_list(field: pa.Field, values: list[Any]) -> _Translation:
    column = pc.field(field.name)
    # Arrow's set lookup compares bits, and is false for null.
    condition = column.isin(pa.array(values, field.type))
    if pa.types.is_floating(field.type):
        if 0 in values:
            condition |= column == pa.scalar(0, field.type)
        if any(map(math.isnan, values)):
            condition |= column.is_nan()
    has_bounds = field.name in _BOUNDED_COLUMNS
    create_list: Callable[..., ex.BooleanExpression] = ex.In
    return (
        _propagate_nulls(column, condition),
        create_list(field.name, values) if has_bounds else ex.AlwaysTrue(),
    )


def _translate_comparison(
    field: pa.Field, compare: Callable[[Any, Any], Any], constant: Constant
) -> _Translation:
    column = pc.field(field.name)
    # The outcomes for a value that is below, at and above the neighbor.
    below, at, above = compare(-1, 0), compare(0, constant.order), compare(1, 0)
    if below == at == above:
        return _propagate_nulls(column, pc.scalar(at)), ex.AlwaysTrue()
    is_floating = pa.types.is_floating(field.type)
    # NaN equals itself and exceeds every number.
    if is_floating and math.isnan(constant.neighbor):
        return pc.if_else(column.is_nan(), at, below), ex.AlwaysTrue()
    predicate = _PREDICATES_BY_OUTCOMES[below, at, above]
    condition = _OPERATORS[predicate](column, pa.scalar(constant.neighbor, field.type))
    if is_floating:
        condition = pc.if_else(column.is_nan(), above, condition)
    has_bounds = field.name in _BOUNDED_COLUMNS
    return condition, predicate(field.name, constant.neighbor) if has_bounds else ex.AlwaysTrue()


def _propagate_nulls(column: pc.Expression, condition: pc.Expression) -> pc.Expression:
    return pc.if_else(column.is_valid(), condition, pa.scalar(None, pa.bool_()))
