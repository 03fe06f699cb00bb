package io.lodestar.spark;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.ResolvingFileIO;
import org.apache.iceberg.io.SeekableInputStream;

/** Verifies Lodestar's checksums of manifests, manifest lists and Parquet files. */
public final class VerifyingFileIO extends ResolvingFileIO {
  private static final long serialVersionUID = 1;

  /** Precedes the checksum of an Avro file (docs/reference/formats/history.md). */
  private static final String AVRO_PREFIX = "Obj\001\002\034lodestar.crc32\020";

  private static final int AVRO_CONTENT_OFFSET = AVRO_PREFIX.length() + 2 * Integer.BYTES;

  @Override
  public InputFile newInputFile(String location) {
    return new VerifiedFile(super.newInputFile(location));
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    return new VerifiedFile(super.newInputFile(location, length));
  }

  private record VerifiedFile(InputFile delegate) implements InputFile {
    @Override
    public long getLength() {
      return delegate.getLength();
    }

    @Override
    public String location() {
      return delegate.location();
    }

    @Override
    public boolean exists() {
      return delegate.exists();
    }

    @Override
    public SeekableInputStream newStream() {
      if (location().endsWith(".parquet")) {
        return new VerifiedParquetStream(delegate);
      }
      return location().endsWith(".avro") ? openAvroFile(delegate) : delegate.newStream();
    }
  }

  private static SeekableInputStream openAvroFile(InputFile file) {
    try (SeekableInputStream stream = file.newStream()) {
      byte[] content = stream.readAllBytes();
      String header =
          new String(content, 0, Math.min(content.length, AVRO_CONTENT_OFFSET), ISO_8859_1);
      // The files of releases before 0.3.0 have no checksum.
      if (header.startsWith(AVRO_PREFIX)) {
        int checksum =
            VerifiedParquetStream.computeChecksum(content, header.length(), content.length);
        if (!header.equals(
            AVRO_PREFIX + HexFormat.of().toHexDigits(Integer.reverseBytes(checksum)))) {
          throw new IOException(file.location() + " fails the checksum");
        }
      }
      return new InMemoryInputFile(content).newStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
