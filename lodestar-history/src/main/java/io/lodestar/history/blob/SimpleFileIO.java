package io.lodestar.history.blob;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.RangeReadable;
import org.apache.iceberg.io.SeekableInputStream;

/** Builds Iceberg's file and stream types from three operations on objects. */
abstract class SimpleFileIO implements DelegateFileIO {
  static final long MISSING = -1;

  private static final long serialVersionUID = 1L;

  /** Returns the length of an object, or {@link #MISSING}. */
  abstract long findLength(String location) throws IOException;

  /** Reads up to {@code length} bytes and returns their count, or -1 at the object's end. */
  abstract int readAt(String location, long position, byte[] array, int offset, int length)
      throws IOException;

  /** Returns all of an object. A missing one causes an {@link UncheckedIOException}. */
  byte[] readObject(String location) throws IOException {
    var file = new ObjectFile(location);
    byte[] content = new byte[Math.toIntExact(file.getLength())];
    new ObjectStream(file).readFully(0, content);
    return content;
  }

  /** Starts an object that appears atomically when the stream is closed. */
  abstract PositionOutputStream createObject(String location) throws IOException;

  @Override
  public final InputFile newInputFile(String location) {
    return new ObjectFile(location);
  }

  @Override
  public final OutputFile newOutputFile(String location) {
    return new ObjectFile(location);
  }

  @Override
  public void deleteFiles(Iterable<String> locations) {
    locations.forEach(this::deleteFile);
  }

  private final class ObjectFile implements InputFile, OutputFile {
    private final String location;

    ObjectFile(String location) {
      this.location = location;
    }

    @Override
    public String location() {
      return location;
    }

    @Override
    public boolean exists() {
      return findLengthUnchecked() != MISSING;
    }

    @Override
    public long getLength() {
      long length = findLengthUnchecked();
      if (length == MISSING) {
        throw new UncheckedIOException(new FileNotFoundException(location));
      }
      return length;
    }

    @Override
    public SeekableInputStream newStream() {
      return new ObjectStream(this);
    }

    @Override
    public PositionOutputStream create() {
      if (exists()) {
        throw new AlreadyExistsException("%s already exists", location);
      }
      return createOrOverwrite();
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      try {
        return createObject(location);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot create " + location, e);
      }
    }

    @Override
    public InputFile toInputFile() {
      return this;
    }

    private long findLengthUnchecked() {
      try {
        return findLength(location);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot look up " + location, e);
      }
    }
  }

  private final class ObjectStream extends SeekableInputStream implements RangeReadable {
    private final ObjectFile file;
    private long position;

    ObjectStream(ObjectFile file) {
      this.file = file;
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void seek(long newPosition) {
      position = newPosition;
    }

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
    }

    @Override
    public int read(byte[] array, int offset, int length) throws IOException {
      int count = length == 0 ? 0 : readAt(file.location, position, array, offset, length);
      position += Math.max(count, 0);
      return count;
    }

    @Override
    public byte[] readAllBytes() throws IOException {
      byte[] content = readObject(file.location);
      if (position > 0) {
        content = Arrays.copyOfRange(content, (int) position, content.length);
      }
      position += content.length;
      return content;
    }

    @Override
    public void readFully(long start, byte[] array, int offset, int length) throws IOException {
      for (int total = 0; total < length; ) {
        int count = readAt(file.location, start + total, array, offset + total, length - total);
        if (count < 0) {
          throw new EOFException(file.location + " ends before byte " + (start + length));
        }
        total += count;
      }
    }

    @Override
    public int readTail(byte[] array, int offset, int length) throws IOException {
      long fileLength = file.getLength();
      int count = (int) Math.min(length, fileLength);
      readFully(fileLength - count, array, offset, count);
      return count;
    }
  }
}
