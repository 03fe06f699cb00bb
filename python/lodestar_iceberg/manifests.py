"""Verifies the checksums of manifests and manifest lists (docs/reference/formats/history.md)."""

import io
import zlib

from pyiceberg.io import FileIO, InputFile, InputStream, OutputFile

_PREFIX = b"Obj\x01\x02\x1clodestar.crc32\x10"
_CONTENT_OFFSET = len(_PREFIX) + 8


class VerifyingFileIO(FileIO):
    def __init__(self, delegate: FileIO) -> None:
        super().__init__(delegate.properties)
        self._delegate = delegate

    def new_input(self, location: str) -> InputFile:
        file = self._delegate.new_input(location)
        return _AvroFile(file) if location.endswith(".avro") else file

    def new_output(self, location: str) -> OutputFile:
        return self._delegate.new_output(location)

    def delete(self, location: str | InputFile | OutputFile) -> None:
        self._delegate.delete(location)


class _AvroFile(InputFile):
    def __init__(self, delegate: InputFile) -> None:
        super().__init__(delegate.location)
        self._delegate = delegate

    def __len__(self) -> int:
        return len(self._delegate)

    def exists(self) -> bool:
        return self._delegate.exists()

    def open(self, seekable: bool = True) -> InputStream:
        with self._delegate.open(seekable) as stream:
            content = stream.read()
        checksum = zlib.crc32(content[_CONTENT_OFFSET:]).to_bytes(4, "little").hex().encode()
        # The files of earlier releases have no checksum.
        if content.startswith(_PREFIX) and not content.startswith(_PREFIX + checksum):
            raise OSError(f"{self.location} fails the checksum")
        return io.BytesIO(content)
