"""PyIceberg's REST catalog, with scans of the views and of bucket keys."""

import datetime
from collections.abc import Iterable, Sequence
from typing import Any
from urllib.parse import quote

import pyarrow as pa
import pyiceberg.catalog
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import (
    BadRequestError,
    NoSuchTableError,
    RESTError,
    ServiceUnavailableError,
)
from pyiceberg.expressions import And
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.table import Table
from pyiceberg.typedef import Identifier

from lodestar_iceberg.files import read_files
from lodestar_iceberg.filters import RowFilter
from lodestar_iceberg.keys import Key, KeyFilter, encode_value, format_time
from lodestar_iceberg.manifests import VerifyingFileIO
from lodestar_iceberg.replay import (
    TIMESTAMP_TYPE,
    VALID_FROM,
    VALID_TO,
    Replay,
    create_bucket_filter,
)
from lodestar_iceberg.syntax import Filter, parse_filter
from lodestar_iceberg.tables import ExactTable

Time = datetime.datetime | str
"""A time with a zone, or its text in ISO 8601. Text without an offset is UTC."""

_NAMESPACE = "default"
_MAX_REQUEST_KEY_COUNT = 1000
_ERRORS_BY_STATUS = {400: BadRequestError, 404: NoSuchTableError, 503: ServiceUnavailableError}


class LodestarCatalog(RestCatalog):
    """Each scan takes `columns`, a `row_filter` in PyIceberg's syntax, and `keys`.

    With `keys`, it reads only their buckets and returns only their rows. A scan is fixed to one
    commit when it is called, and reads files as its result is consumed.
    """

    def load_table(self, identifier: str | Identifier) -> Table:
        table = super().load_table(identifier)
        io = VerifyingFileIO(table.io)
        return ExactTable(
            table.name(), table.metadata, table.metadata_location, io, self, table.config
        )

    def scan_rows(
        self,
        table: str,
        *,
        as_of: Time | None = None,
        cut: int | None = None,
        columns: Sequence[str] | None = None,
        row_filter: Filter = "true",
        keys: Sequence[Key] | None = None,
    ) -> pa.RecordBatchReader:
        """Returns the rows after all tiered changes, or after those up to `as_of`.

        Without `as_of`, a table with transactions ends at the newest cut, or at a `cut` from
        `find_cut`. Without either, this fails if history lags; `as_of="tiered"` skips that check.
        """
        if as_of is not None and cut is not None:
            raise ValueError("as_of and cut exclude each other")
        suffix = "" if as_of is None else f"@{_format_time(as_of)}"
        if cut is not None:
            suffix = f"@cut={cut}"
        return self._scan_view(table, suffix, columns, row_filter, keys)

    def find_cut(self, tables: Sequence[str]) -> int:
        """Returns the id of the newest cut, at which `tables` have whole transactions.

        This fails if the history or the cut of one of them lags.
        """
        if isinstance(tables, str):
            raise TypeError(f"tables is the string '{tables}'; expected a list of names")
        views = [self._fetch_view(table, "") for table in tables]
        return max((int(view["properties"].get("lodestar.cut", 0)) for view in views), default=0)

    def scan_versions(
        self,
        table: str,
        start: Time,
        end: Time,
        *,
        columns: Sequence[str] | None = None,
        row_filter: Filter = "true",
        keys: Sequence[Key] | None = None,
    ) -> pa.RecordBatchReader:
        """Returns each version of a row that was current at some time from `start` to `end`.

        The added columns `_valid_from` and `_valid_to` (exclusive) hold those times.
        """
        suffix = f"@{_format_time(start)}..{_format_time(end)}"
        return self._scan_view(table, suffix, columns, row_filter, keys)

    def scan_changes(
        self,
        table: str,
        *,
        columns: Sequence[str] | None = None,
        row_filter: Filter = "true",
        keys: Sequence[Key] | None = None,
    ) -> pa.RecordBatchReader:
        """Returns the rows of `TABLE_changelog`, in no particular order."""
        changelog = self.load_table((_NAMESPACE, f"{table}_changelog"))
        schema = _select_columns(changelog, columns or changelog.schema().column_names)
        expression = parse_filter(row_filter)
        key_filter = None
        if keys is not None:
            expression = And(expression, create_bucket_filter(self.find_buckets(table, keys)))
            key_filter = KeyFilter(keys, changelog.schema())
        tasks = changelog.scan(expression).plan_files()
        bound_filter = RowFilter(expression, changelog.schema())
        batches = read_files(changelog.io, tasks, _list_inputs(schema, key_filter), bound_filter)
        return _create_reader(schema, batches, key_filter)

    def find_buckets(self, table: str, keys: Sequence[Key]) -> list[int]:
        """Returns the distinct buckets of `keys`, in ascending order."""
        root_url = self.uri.rstrip("/").removesuffix("/iceberg")
        url = f"{root_url}/v1/tables/{quote(table, safe='')}/buckets"
        buckets: set[int] = set()
        for start in range(0, len(keys), _MAX_REQUEST_KEY_COUNT):
            body = [
                {column: encode_value(value) for column, value in key.items()}
                for key in keys[start : start + _MAX_REQUEST_KEY_COUNT]
            ]
            buckets.update(self._fetch_json("POST", url, body)["buckets"])
        return sorted(buckets)

    def _scan_view(
        self,
        table: str,
        suffix: str,
        columns: Sequence[str] | None,
        row_filter: Filter,
        keys: Sequence[Key] | None,
    ) -> pa.RecordBatchReader:
        view = self._fetch_view(table, suffix)
        properties = view["properties"]
        bases = self.load_table((_NAMESPACE, properties["lodestar.base-table"]))
        changelog = self.load_table((_NAMESPACE, properties["lodestar.changelog-table"]))
        view_columns = [field["name"] for field in view["schemas"][0]["fields"]]
        intervals = [name for name in view_columns if name in (VALID_FROM, VALID_TO)]
        schema = _select_columns(
            bases, [name for name in columns or view_columns if name not in intervals]
        )
        buckets, key_filter = None, None
        if keys is not None:
            buckets = self.find_buckets(table, keys)
            key_filter = KeyFilter(keys, bases.schema())
        batches = Replay(properties, bases, changelog, buckets).read_batches(
            _list_inputs(schema, key_filter), parse_filter(row_filter)
        )
        for name in intervals:
            schema = schema.append(pa.field(name, TIMESTAMP_TYPE))
        return _create_reader(schema, batches, key_filter)

    def _fetch_view(self, table: str, suffix: str) -> dict[str, Any]:
        if "@" in table:
            raise ValueError(f"invalid table name '{table}'; pass a time or keys as arguments")
        name = quote(table + suffix, safe="")
        url = self.url(f"namespaces/{_NAMESPACE}/views/{name}")
        metadata: dict[str, Any] = self._fetch_json("GET", url)["metadata"]
        return metadata

    def _fetch_json(
        self, method: str, url: str, body: list[dict[str, Any]] | None = None
    ) -> dict[str, Any]:
        response = self._session.request(method, url, json=body)
        if not response.ok:
            raise _ERRORS_BY_STATUS.get(response.status_code, RESTError)(response.text)
        result: dict[str, Any] = response.json()
        return result


def load_catalog(uri: str, **properties: str) -> LodestarCatalog:
    """Connects to `http://HOST:PORT/iceberg`, as PyIceberg's catalog named `lodestar`.

    `properties`, such as `token`, add to those of PyIceberg's configuration file and environment.
    """
    implementation = {pyiceberg.catalog.PY_CATALOG_IMPL: f"{__name__}.LodestarCatalog"}
    catalog = pyiceberg.catalog.load_catalog("lodestar", uri=uri, **properties, **implementation)
    assert isinstance(catalog, LodestarCatalog)
    return catalog


def _format_time(time: Time) -> str:
    return time.replace(" ", "T", 1) if isinstance(time, str) else format_time(time)


def _select_columns(table: Table, columns: Sequence[str]) -> pa.Schema:
    schema = schema_to_pyarrow(table.schema().select(*columns), include_field_ids=False)
    return pa.schema([schema.field(name) for name in columns])


def _list_inputs(schema: pa.Schema, key_filter: KeyFilter | None) -> list[str]:
    return [*schema.names, *(key_filter.columns if key_filter else [])]


def _create_reader(
    schema: pa.Schema, batches: Iterable[pa.RecordBatch], key_filter: KeyFilter | None
) -> pa.RecordBatchReader:
    if key_filter:
        batches = map(key_filter.select_rows, batches)
    return pa.RecordBatchReader.from_batches(
        schema, (batch.select(schema.names).cast(schema) for batch in batches if batch.num_rows)
    )
