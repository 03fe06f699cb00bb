"""Verifies the checksums of a Lodestar Parquet file (docs/reference/formats/parquet.md).

Parquet's own page checksums would leave the footer and the page headers unverified.
"""

import base64
import zlib
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.io import InputStream

# Reading this many unneeded bytes costs less than another request.
_READ_AHEAD_BYTES = 64 << 10
_MAX_REQUEST_BYTES = 32 << 20


class _Chunk(NamedTuple):
    start: int
    end: int
    checksum: int
    description: str


class VerifiedFile:
    """A sparse copy of a file in `buffer`: its footer, and the column chunks that were fetched."""

    def __init__(self, stream: InputStream, length: int) -> None:
        self._stream = stream
        self.buffer = pa.allocate_buffer(length)
        self._bytes = memoryview(self.buffer).cast("B")
        tail_start = max(0, length - _READ_AHEAD_BYTES)
        self._fetch_range(tail_start, length)
        end = length - 8
        start = end - self._get_integer(end)
        if start < 8:
            raise OSError("the footer's length exceeds the file")
        self._fetch_range(start - 4, tail_start)
        self._verify_chunk(_Chunk(start, end, self._get_integer(start - 4), "the footer"))

    def fetch_chunks(
        self, footer: pq.FileMetaData, row_groups: Iterable[int], columns: Collection[str]
    ) -> None:
        requests: list[list[_Chunk]] = []
        for chunk in sorted(_list_chunks(footer, row_groups, columns)):
            if not requests or chunk.start - requests[-1][-1].end > _READ_AHEAD_BYTES:
                requests.append([])
            requests[-1].append(chunk)
        for chunks in requests:
            self._fetch_range(chunks[0].start, chunks[-1].end)
            for chunk in chunks:
                self._verify_chunk(chunk)

    def _fetch_range(self, start: int, end: int) -> None:
        while start < end:
            self._stream.seek(start)
            data = self._stream.read(min(end - start, _MAX_REQUEST_BYTES))
            if not data:
                raise OSError(f"the file is shorter than {self.buffer.size} bytes")
            self._bytes[start : start + len(data)] = data
            start += len(data)

    def _get_integer(self, position: int) -> int:
        return int.from_bytes(self._bytes[position : position + 4], "little")

    def _verify_chunk(self, chunk: _Chunk) -> None:
        if zlib.crc32(self._bytes[chunk.start : chunk.end]) != chunk.checksum:
            raise OSError(f"{chunk.description} fails the checksum")


def _list_chunks(
    footer: pq.FileMetaData, row_groups: Iterable[int], columns: Collection[str]
) -> Iterator[_Chunk]:
    index = base64.b64decode(footer.metadata[b"lodestar.index"])
    offset = len(index) - 4 * footer.num_row_groups * footer.num_columns
    checksums = np.frombuffer(index, "<u4", offset=offset).reshape(-1, footer.num_columns)
    # A nested column has a chunk for each of its leaves.
    paths = (footer.schema.column(column).path for column in range(footer.num_columns))
    selected = [entry for entry in enumerate(paths) if entry[1].partition(".")[0] in columns]
    for row_group in row_groups:
        group = footer.row_group(row_group)
        for column, name in selected:
            chunk = group.column(column)
            start = chunk.dictionary_page_offset or chunk.data_page_offset
            yield _Chunk(
                start,
                start + chunk.total_compressed_size,
                checksums[row_group, column],
                f"column '{name}' of row group {row_group}",
            )
