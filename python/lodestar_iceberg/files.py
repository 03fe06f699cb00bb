"""Reads the planned data files of an Iceberg table with bounded memory."""

from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa
from pyiceberg.expressions import BooleanExpression
from pyiceberg.io.pyarrow import ArrowScan, schema_to_pyarrow
from pyiceberg.table import FileScanTask, Table

_BUCKET_FIELD_ID = 1

# PyIceberg decodes all the files of one call at the same time, and keeps their rows.
_MAX_CALL_BYTES = 128 << 20


def get_bucket_bounds(task: FileScanTask) -> tuple[int, int]:
    """Returns the least and the greatest bucket of a file."""
    return (
        int.from_bytes(task.file.lower_bounds[_BUCKET_FIELD_ID], "little"),
        int.from_bytes(task.file.upper_bounds[_BUCKET_FIELD_ID], "little"),
    )


def read_files(
    table: Table,
    tasks: Iterable[FileScanTask],
    columns: Sequence[str],
    row_filter: BooleanExpression,
) -> Iterator[pa.RecordBatch]:
    schema = table.schema().select(*set(columns))
    arrow_schema = schema_to_pyarrow(schema, include_field_ids=False)
    scan = ArrowScan(table.metadata, table.io, schema, row_filter)
    for chunk in _split_tasks(tasks):
        for batch in scan.to_record_batches(chunk):
            yield batch.cast(arrow_schema)


def _split_tasks(tasks: Iterable[FileScanTask]) -> Iterator[list[FileScanTask]]:
    chunk: list[FileScanTask] = []
    byte_count = 0
    for task in tasks:
        byte_count += task.file.file_size_in_bytes
        if chunk and byte_count > _MAX_CALL_BYTES:
            yield chunk
            chunk, byte_count = [], task.file.file_size_in_bytes
        chunk.append(task)
    yield chunk
