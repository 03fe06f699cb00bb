"""Parses the text of a filter.

PyIceberg's parser of the same syntax turns a tab in a string into spaces, takes a backslash before
the closing quote for an escape, and matches the `_` of a LIKE pattern literally.
"""

from collections.abc import Callable
from decimal import Decimal

import pyparsing as pp
from pyiceberg import expressions as ex

Filter = str | ex.BooleanExpression

_COMPARISONS: dict[str, Callable[..., ex.BooleanExpression]] = {
    "=": ex.EqualTo,
    "==": ex.EqualTo,
    "!=": ex.NotEqualTo,
    "<>": ex.NotEqualTo,
    "<": ex.LessThan,
    "<=": ex.LessThanOrEqual,
    ">": ex.GreaterThan,
    ">=": ex.GreaterThanOrEqual,
}
_MIRRORED_SYMBOLS = {"<": ">", "<=": ">=", ">": "<", ">=": "<="}


class Like(ex.BooleanExpression):
    """SQL's LIKE, with the backslash as its escape character."""

    column: str
    pattern: str
    is_negated: bool = False

    def __invert__(self) -> "Like":
        return self.model_copy(update={"is_negated": not self.is_negated})


def parse_filter(row_filter: Filter) -> ex.BooleanExpression:
    if not isinstance(row_filter, str):
        return row_filter
    expression: ex.BooleanExpression = _GRAMMAR.parse_string(row_filter, parse_all=True)[0]
    return expression


def _map_tokens(element: pp.ParserElement, function: Callable[..., object]) -> pp.ParserElement:
    return element.copy().add_parse_action(lambda tokens: [function(*tokens)])


def _create_constant_grammar() -> pp.ParserElement:
    return (
        _map_tokens(pp.Regex(r"'(?:[^']|'')*+'"), lambda text: text[1:-1].replace("''", "'"))
        | _map_tokens(pp.Regex(r"[xX]'[^']*'"), lambda text: bytes.fromhex(text[2:-1]))
        | _map_tokens(pp.Regex(r"[-+]?[0-9]++(?![.eE])"), int)
        | _map_tokens(pp.Regex(r"[-+]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]+)?"), Decimal)
        | pp.Regex(r"(NaN|[-+]?Infinity)\b")
        | _map_tokens(pp.CaselessKeyword("true") | pp.CaselessKeyword("false"), "true".__eq__)
    )


def _create_grammar() -> pp.ParserElement:
    and_, or_, not_, is_, in_, null, nan, like, between, true, false = (
        pp.CaselessKeyword(word).suppress()
        for word in (
            "and",
            "or",
            "not",
            "is",
            "in",
            "null",
            "nan",
            "like",
            "between",
            "true",
            "false",
        )
    )
    column = pp.Word(pp.alphas + "_", pp.alphanums + "_$") | pp.QuotedString('"')
    constant = _create_constant_grammar()
    constants = pp.Suppress("(") + pp.Group(pp.DelimitedList(constant)) + pp.Suppress(")")
    symbol = pp.one_of(list(_COMPARISONS))
    rules: list[tuple[pp.ParserElement, Callable[..., object]]] = [
        (column + symbol + constant, _create_comparison),
        (
            constant + symbol + column,
            lambda value, text, name: _create_comparison(
                name, _MIRRORED_SYMBOLS.get(text) or text, value
            ),
        ),
        (
            column + between + constant + and_ + constant,
            lambda name, low, high: (
                _create_comparison(name, ">=", low) & _create_comparison(name, "<=", high)
            ),
        ),
        (column + in_ + constants, ex.In),
        (column + not_ + in_ + constants, ex.NotIn),
        (column + is_ + null, ex.IsNull),
        (column + is_ + not_ + null, ex.NotNull),
        (column + is_ + nan, ex.IsNaN),
        (column + is_ + not_ + nan, ex.NotNaN),
        (column + like + constant, lambda name, text: Like(column=name, pattern=text)),
        (column + not_ + like + constant, lambda name, text: ~Like(column=name, pattern=text)),
        (true, ex.AlwaysTrue),
        (false, ex.AlwaysFalse),
    ]
    grammar: pp.ParserElement = pp.infix_notation(  # type: ignore[no-untyped-call]
        pp.MatchFirst([_map_tokens(*rule) for rule in rules]),
        [
            (not_, 1, pp.OpAssoc.RIGHT, lambda tokens: ~tokens[0][0]),
            (and_, 2, pp.OpAssoc.LEFT, lambda tokens: ex.And(*tokens[0])),
            (or_, 2, pp.OpAssoc.LEFT, lambda tokens: ex.Or(*tokens[0])),
        ],
    )
    return grammar.parse_with_tabs()


def _create_comparison(column: str, symbol: str, value: object) -> ex.BooleanExpression:
    return _COMPARISONS[symbol](column, value)


_GRAMMAR = _create_grammar()
