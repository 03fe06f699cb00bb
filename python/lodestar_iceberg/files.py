"""Reads the planned data files of an Iceberg table with bounded memory."""

from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa
import pyarrow.dataset as ds
from pyiceberg.io import FileIO
from pyiceberg.table import FileScanTask
from pyiceberg.utils.concurrent import ExecutorFactory

from lodestar_iceberg.checksums import VerifiedFile
from lodestar_iceberg.filters import RowFilter

_BUCKET_FIELD_ID = 1
_FIELD_ID_KEY = b"PARQUET:field_id"

# Files of this total length are decoded at the same time.
_MAX_CALL_BYTES = 128 << 20


def get_bucket_bounds(task: FileScanTask) -> tuple[int, int]:
    """Returns the least and the greatest bucket of a file."""
    return (
        int.from_bytes(task.file.lower_bounds[_BUCKET_FIELD_ID], "little"),
        int.from_bytes(task.file.upper_bounds[_BUCKET_FIELD_ID], "little"),
    )


def read_files(
    io: FileIO, tasks: Iterable[FileScanTask], columns: Sequence[str], row_filter: RowFilter
) -> Iterator[pa.RecordBatch]:
    """Yields the distinct `columns`, with the types of the filter's storage schema."""
    names = list(dict.fromkeys(columns))

    def read_task(task: FileScanTask) -> pa.Table:
        try:
            table = _read_file(io, task, {*names, *row_filter.columns}, row_filter)
        except (OSError, pa.ArrowInvalid) as error:
            raise OSError(f"cannot read {task.file.file_path}: {error}") from error
        return table.filter(row_filter.condition).select(names)

    for chunk in _split_tasks(tasks):
        for table in ExecutorFactory.get_or_create().map(read_task, chunk):
            yield from (batch for batch in table.to_batches() if batch.num_rows)


def _read_file(
    io: FileIO, task: FileScanTask, columns: set[str], row_filter: RowFilter
) -> pa.Table:
    """Reads the row groups that may match. A column that the file predates is null.

    The file can have other names and narrower types, so its columns are found by field id.
    """
    schema = row_filter.storage_schema
    with io.new_input(task.file.file_path).open() as stream:
        file = VerifiedFile(stream, task.file.file_size_in_bytes)
        file_format = ds.ParquetFileFormat(pre_buffer=False, arrow_extensions_enabled=False)
        whole = file_format.make_fragment(file.buffer)
        fields_by_id = {
            int(field.metadata[_FIELD_ID_KEY]): field for field in whole.physical_schema
        }
        sources = {name: fields_by_id.get(row_filter.field_ids[name]) for name in columns}
        fragment = _prune_row_groups(whole, sources, row_filter)
        source_names = [source.name for source in sources.values() if source is not None]
        file.fetch_chunks(whole.metadata, [group.id for group in fragment.row_groups], source_names)
    stored = fragment.to_table(whole.physical_schema, columns=source_names)
    arrays = {}
    for name, source in sources.items():
        column_type = schema.field(name).type
        if source is not None:
            arrays[name] = stored[source.name].cast(column_type)
        elif name == "_base_offset":
            arrays[name] = pa.repeat(pa.scalar(task.file.partition[1], column_type), len(stored))
        else:
            arrays[name] = pa.nulls(len(stored), column_type)
    return pa.table(arrays)


def _prune_row_groups(
    fragment: ds.ParquetFileFragment, sources: dict[str, pa.Field | None], row_filter: RowFilter
) -> ds.ParquetFileFragment:
    """Arrow finds statistics by name, so it prunes only if the filter's columns kept theirs."""
    stored_names = set(fragment.physical_schema.names)
    for name in row_filter.columns:
        source = sources[name]
        if source is None:
            is_unchanged = name not in stored_names
        else:
            is_unchanged = (source.name, source.type) == (
                name,
                row_filter.storage_schema.field(name).type,
            )
        if not is_unchanged:
            return fragment
    schema = pa.schema(row_filter.storage_schema.field(name) for name in row_filter.columns)
    return fragment.subset(row_filter.condition, schema)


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
