"""Evaluates a view of the catalog from its properties, since PyIceberg runs no SQL.

The result is the rows of one base per bucket and of the changes after it, less the deletes and the
versions that a change names in `_previous_offset`. That needs no sort or join by key.
"""

import bisect
import datetime
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from pyiceberg.expressions import And, BooleanExpression
from pyiceberg.expressions.parser import parse
from pyiceberg.table import FileScanTask, Table

from lodestar_iceberg.files import get_bucket_bounds, read_files
from lodestar_iceberg.filters import RowFilter

Longs = npt.NDArray[np.int64]

VALID_FROM = "_valid_from"
VALID_TO = "_valid_to"
TIMESTAMP_TYPE = pa.timestamp("us", "UTC")

# Buckets are replayed in groups of at most this many changes, since they share changelog files.
MAX_GROUP_CHANGE_COUNT = 10_000_000

_NEVER = np.iinfo(np.int64).max


@dataclass(frozen=True)
class _Replacements:
    """The ids of the versions that a change has replaced, in order, and the times of that."""

    version_ids: Longs
    times: Longs

    def find_times(self, version_ids: Longs) -> Longs:
        # The last element is a sentinel, so each index is valid.
        indexes = np.searchsorted(self.version_ids, version_ids)
        return np.where(self.version_ids[indexes] == version_ids, self.times[indexes], _NEVER)


class Replay:
    """One view, whose two tables are pinned to a commit."""

    def __init__(
        self,
        properties: Mapping[str, str],
        bases: Table,
        changelog: Table,
        buckets: list[int] | None,
    ) -> None:
        """`buckets` are those to read, in ascending order, or None for all."""
        self._properties = properties
        self._bases = bases
        self._changelog = changelog
        self._base_offsets = _parse_longs(properties["lodestar.base-offsets"])
        self._end_offsets = _parse_longs(properties["lodestar.end-offsets"])
        self._buckets = list(range(len(self._end_offsets))) if buckets is None else buckets

    def read_batches(
        self, columns: Sequence[str], row_filter: BooleanExpression
    ) -> Iterator[pa.RecordBatch]:
        """Yields `columns` and others. A view of versions adds their intervals."""
        if not self._buckets:
            return
        fields = ["_bucket", "_offset", *columns]
        if "lodestar.valid-from" in self._properties:
            fields.append("_timestamp")
        base_filter = RowFilter(row_filter, self._bases.schema())
        base_tasks = self._plan_bases()
        change_tasks = [(get_bucket_bounds(task), task) for task in self._plan_changes()]
        for group in self._group_buckets():
            tasks = [task for bounds, task in change_tasks if _overlaps(group, *bounds)]
            replacements = self._read_replacements(tasks, group)
            group_bases = (task for bucket in group for task in base_tasks.get(bucket, []))
            for batch in read_files(self._bases.io, group_bases, fields, base_filter):
                yield self._select_versions(batch, replacements)
            is_version = And(parse("_op != 'delete'"), row_filter)
            for batch in self._read_changes(tasks, group, fields, is_version):
                yield self._select_versions(batch, replacements)

    def _plan_bases(self) -> dict[int, list[FileScanTask]]:
        has_all_bases = "_base_offset" in self._bases.schema().column_names
        tasks: dict[int, list[FileScanTask]] = {}
        for task in self._bases.scan(create_bucket_filter(self._buckets)).plan_files():
            bucket = task.file.partition[0]
            if not has_all_bases or task.file.partition[1] == self._base_offsets[bucket]:
                tasks.setdefault(bucket, []).append(task)
        return tasks

    def _plan_changes(self) -> list[FileScanTask]:
        if "lodestar.min-timestamp" not in self._properties:
            return []
        times = parse(
            f"_timestamp >= {_parse_micros(self._properties['lodestar.min-timestamp'])}"
            f" and _timestamp <= {_parse_micros(self._properties['lodestar.max-timestamp'])}"
        )
        return list(
            self._changelog.scan(And(times, self._create_range_filter(self._buckets))).plan_files()
        )

    def _group_buckets(self) -> Iterator[list[int]]:
        group: list[int] = []
        total_count = 0
        for bucket in self._buckets:
            change_count = self._end_offsets[bucket] - self._base_offsets[bucket]
            total_count += change_count
            if group and total_count > MAX_GROUP_CHANGE_COUNT:
                yield group
                group, total_count = [], change_count
            group.append(bucket)
        yield group

    def _create_range_filter(self, buckets: list[int]) -> BooleanExpression:
        """Selects `buckets`, and a superset of their ranges of offsets."""
        return And(
            create_bucket_filter(buckets),
            parse(
                f"_offset >= {self._base_offsets[buckets].min()}"
                f" and _offset < {self._end_offsets[buckets].max()}"
            ),
        )

    def _read_changes(
        self,
        tasks: list[FileScanTask],
        buckets: list[int],
        columns: Sequence[str],
        *filters: BooleanExpression,
    ) -> Iterator[pa.RecordBatch]:
        row_filter = self._create_range_filter(buckets)
        for other in filters:
            row_filter = And(row_filter, other)
        bound_filter = RowFilter(row_filter, self._changelog.schema())
        for batch in read_files(self._changelog.io, tasks, columns, bound_filter):
            bucket, offset = _get_longs(batch, "_bucket"), _get_longs(batch, "_offset")
            yield batch.filter(
                (offset >= self._base_offsets[bucket]) & (offset < self._end_offsets[bucket])
            )

    def _read_replacements(self, tasks: list[FileScanTask], buckets: list[int]) -> _Replacements:
        id_arrays, time_arrays = [np.array([_NEVER])], [np.array([_NEVER])]
        columns = ["_bucket", "_offset", "_previous_offset", "_timestamp"]
        has_predecessor = parse("_previous_offset is not null")
        for batch in self._read_changes(tasks, buckets, columns, has_predecessor):
            id_arrays.append(self._get_version_ids(batch, "_previous_offset"))
            time_arrays.append(_get_longs(batch, "_timestamp"))
        version_ids = np.concatenate(id_arrays)
        order = np.argsort(version_ids)
        return _Replacements(version_ids[order], np.concatenate(time_arrays)[order])

    def _select_versions(
        self, batch: pa.RecordBatch, replacements: _Replacements
    ) -> pa.RecordBatch:
        end_times = replacements.find_times(self._get_version_ids(batch, "_offset"))
        if "lodestar.valid-from" not in self._properties:
            return batch.filter(end_times == _NEVER)
        valid_from = np.maximum(
            _get_longs(batch, "_timestamp"), _parse_micros(self._properties["lodestar.valid-from"])
        )
        valid_to = np.minimum(end_times, _parse_micros(self._properties["lodestar.valid-to"]))
        return (
            batch.append_column(VALID_FROM, pa.array(valid_from, TIMESTAMP_TYPE))
            .append_column(VALID_TO, pa.array(valid_to, TIMESTAMP_TYPE))
            .filter(valid_from < valid_to)
        )

    def _get_version_ids(self, batch: pa.RecordBatch, offset_column: str) -> Longs:
        """Returns a number for each pair of bucket and offset."""
        offsets = _get_longs(batch, offset_column)
        return offsets * len(self._end_offsets) + _get_longs(batch, "_bucket")


def create_bucket_filter(buckets: Sequence[int]) -> BooleanExpression:
    """Selects `buckets`, which are in ascending order."""
    if not buckets:
        return parse("false")
    # Statistics prune by the range. PyIceberg prunes by a list only up to 200 values.
    condition = f"_bucket >= {buckets[0]} and _bucket <= {buckets[-1]}"
    if buckets[-1] - buckets[0] >= len(buckets):
        condition += f" and _bucket in ({','.join(map(str, buckets))})"
    return parse(condition)


def _overlaps(buckets: list[int], min_bucket: int, max_bucket: int) -> bool:
    return bisect.bisect_left(buckets, min_bucket) < bisect.bisect_right(buckets, max_bucket)


def _get_longs(batch: pa.RecordBatch, column: str) -> Longs:
    longs: Longs = batch[column].cast(pa.int64()).to_numpy()
    return longs


def _parse_longs(text: str) -> Longs:
    return np.array(text.split(","), np.int64)


def _parse_micros(text: str) -> int:
    epoch = datetime.datetime.fromtimestamp(0, datetime.UTC)
    return (datetime.datetime.fromisoformat(text) - epoch) // datetime.timedelta(microseconds=1)
