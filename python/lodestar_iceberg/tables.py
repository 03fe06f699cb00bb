"""PyIceberg's table and scan, with exact filters and verified checksums."""

from collections.abc import Iterator, Sequence
from typing import Any, Self

import numpy as np
import pyarrow as pa
from pyiceberg.expressions import And
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.table import DataScan, FileScanTask, Table

from lodestar_iceberg.files import read_files
from lodestar_iceberg.filters import RowFilter
from lodestar_iceberg.syntax import Filter, parse_filter


class ExactTable(Table):
    def scan(self, row_filter: Filter = "true", *args: Any, **kwargs: Any) -> DataScan:  # noqa: ANN401
        return _ExactScan(**vars(super().scan(parse_filter(row_filter), *args, **kwargs)))


class _ExactScan(DataScan):
    """PyIceberg's other conversions, such as `to_pandas`, call `to_arrow`."""

    def filter(self, expr: Filter) -> Self:
        return self.update(row_filter=And(self.row_filter, parse_filter(expr)))

    def plan_files(self) -> list[FileScanTask]:
        row_filter = self._bind_filter()
        _check_times(row_filter.compared_times, self.table_metadata.properties)
        file_filter = row_filter.file_filter
        scan = DataScan(self.table_metadata, self.io, file_filter, snapshot_id=self.snapshot_id)
        return [FileScanTask(task.file, residual=self.row_filter) for task in scan.plan_files()]

    def to_arrow_batch_reader(self) -> pa.RecordBatchReader:
        schema = schema_to_pyarrow(self.projection(), include_field_ids=False)
        batches = self._read_batches(self.plan_files(), schema.names)
        return pa.RecordBatchReader.from_batches(schema, (batch.cast(schema) for batch in batches))

    def to_arrow(self) -> pa.Table:
        return self.to_arrow_batch_reader().read_all()

    def count(self) -> int:
        row_filter = self._bind_filter()
        if not row_filter.columns:
            return sum(task.file.record_count for task in self.plan_files())
        return sum(map(len, read_files(self.io, self.plan_files(), ["_bucket"], row_filter)))

    def _bind_filter(self) -> RowFilter:
        schema = self.table_metadata.schema()
        return RowFilter(self.row_filter, schema, case_sensitive=self.case_sensitive)

    def _read_batches(
        self, tasks: list[FileScanTask], columns: Sequence[str]
    ) -> Iterator[pa.RecordBatch]:
        row_count = 0
        for batch in read_files(self.io, tasks, columns, self._bind_filter()):
            if self.limit is not None and row_count + batch.num_rows >= self.limit:
                yield batch.slice(0, self.limit - row_count)
                return
            row_count += batch.num_rows
            yield batch


def _check_times(times: Sequence[int], properties: dict[str, str]) -> None:
    """Refuses a time, in microseconds, at which clocks were wrong or unverified."""
    for text in filter(None, properties.get("lodestar.unreliable-times", "").split(",")):
        start, end = map(int, text.split(".."))
        for time in times:
            if start <= time <= end:
                raise ValueError(
                    f"cannot compare _timestamp with {np.datetime64(time, 'us')}Z: clocks were"
                    " wrong or unverified, so the timestamps are unreliable from"
                    f" {np.datetime64(max(start, 0), 'us')}Z until {np.datetime64(end, 'us')}Z;"
                    " use offsets or a time outside that range"
                )
