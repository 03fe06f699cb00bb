package io.lodestar.client.internal.load;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.Checksums;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sorts encoded writes by sort key, and keeps the order of those with equal ones. It appends sorted
 * runs to one private temporary file, and merges them in one pass. Not thread-safe.
 *
 * <pre>
 * record  long sortKey, long position, int length, the write, int CRC-32C of all that
 * </pre>
 */
public final class WriteSorter implements Closeable {
  /** Receives the writes in order. */
  public interface WriteConsumer {
    /** Returns whether to continue. {@code array} is valid during the call. */
    boolean acceptWrite(byte[] array, int offset, int length, long position);
  }

  public static final int DEFAULT_RUN_LENGTH = 60 << 20;

  private static final int POSITION_OFFSET = 8;
  private static final int LENGTH_OFFSET = 16;
  private static final int HEADER_LENGTH = 20;
  private static final int MIN_BUFFER_LENGTH = 4 << 10;
  private static final int MAX_BUFFER_LENGTH = 1 << 20;

  private final Path directory;
  private final int runLength;
  private final FileChannel file;
  private final ByteWriter records = new ByteWriter();
  private final LongArrayList sortKeys = new LongArrayList();
  private final LongArrayList offsets = new LongArrayList();

  /** The start of each run, and the end of the last. */
  private final LongArrayList runPositions = LongArrayList.of(0);

  /** Whether a failed spill may have lost writes, or they have been read. */
  private boolean isFinished;

  /** Sorts about {@code runLength} bytes at a time in memory. */
  public WriteSorter(Path directory, int runLength) throws IOException {
    checkArgument(
        Files.isDirectory(directory), "the temporary directory '%s' is not a directory", directory);
    this.directory = directory;
    this.runLength = runLength;
    // On Linux and macOS the name disappears at once, so a killed process leaves no file.
    file =
        FileChannel.open(
            Files.createTempFile(directory, "lodestar-load-", ".tmp"),
            READ,
            WRITE,
            DELETE_ON_CLOSE);
  }

  /** Copies {@code write}. {@code position} identifies it in the caller's input. */
  public void addWrite(long sortKey, ByteWriter write, long position) throws IOException {
    checkState(!isFinished, "the load has failed or is finished");
    int offset = records.getLength();
    sortKeys.add(sortKey);
    offsets.add(offset);
    records.writeLong(sortKey);
    records.writeLong(position);
    records.writeInt(write.getLength());
    records.writeBytes(write);
    records.writeInt(
        Checksums.computeCrc32c(records.getArray(), offset, records.getLength() - offset));
    if (records.getLength() >= runLength) {
      isFinished = true;
      spillRun();
      isFinished = false;
    }
  }

  /** Passes on all writes, once. */
  public void readWrites(WriteConsumer consumer) throws IOException {
    checkState(!isFinished, "the load has failed or is finished");
    isFinished = true;
    spillRun();
    records.clearAndTrim(0);
    int runCount = runPositions.size() - 1;
    int bufferLength =
        Ints.constrainToRange(runLength / runCount, MIN_BUFFER_LENGTH, MAX_BUFFER_LENGTH);
    var readers =
        new PriorityQueue<RunReader>(
            Comparator.<RunReader>comparingLong(reader -> reader.sortKey)
                .thenComparingLong(reader -> reader.endPosition));
    for (int run = 0; run < runCount; run++) {
      var reader = new RunReader(run, bufferLength);
      if (reader.advance()) {
        readers.add(reader);
      }
    }
    for (RunReader reader; (reader = readers.poll()) != null && reader.passWrite(consumer); ) {
      if (reader.advance()) {
        readers.add(reader);
      }
    }
  }

  @Override
  public void close() throws IOException {
    isFinished = true;
    file.close();
  }

  private void spillRun() throws IOException {
    LongArrays.radixSort(sortKeys.elements(), offsets.elements(), 0, sortKeys.size());
    var output = new ByteWriter();
    for (int i = 0; i < offsets.size(); i++) {
      int offset = (int) offsets.getLong(i);
      output.writeBytes(records.getArray(), offset, getRecordLength(records.getArray(), offset));
      if (output.getLength() >= MAX_BUFFER_LENGTH || i == offsets.size() - 1) {
        appendToFile(ByteBuffer.wrap(output.getArray(), 0, output.getLength()));
        output.clear();
      }
    }
    runPositions.add(file.position());
    records.clear();
    sortKeys.clear();
    offsets.clear();
  }

  private void appendToFile(ByteBuffer bytes) throws IOException {
    try {
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot write the temporary file in " + directory + ": " + e.getMessage(), e);
    }
  }

  private static int getRecordLength(byte[] array, int offset) {
    return HEADER_LENGTH + Bytes.getInt(array, offset + LENGTH_OFFSET) + Integer.BYTES;
  }

  private final class RunReader {
    final long endPosition;
    long sortKey;

    private final int bufferLength;

    /** Null before the first record. Its position is the start of the current record. */
    private @Nullable ByteBuffer buffer;

    private long nextPosition;
    private int recordLength;

    RunReader(int run, int bufferLength) {
      nextPosition = runPositions.getLong(run);
      endPosition = runPositions.getLong(run + 1);
      this.bufferLength = bufferLength;
    }

    boolean advance() throws IOException {
      ByteBuffer bytes = buffer == null ? ByteBuffer.allocate(0) : buffer;
      bytes.position(bytes.position() + recordLength);
      long remainingLength = bytes.remaining() + endPosition - nextPosition;
      if (remainingLength == 0) {
        return false;
      }
      bytes = fillBuffer(bytes, HEADER_LENGTH);
      recordLength = getRecordLength(bytes.array(), bytes.position());
      checkIntact(recordLength > HEADER_LENGTH && recordLength <= remainingLength);
      buffer = bytes = fillBuffer(bytes, recordLength);
      int checkedLength = recordLength - Integer.BYTES;
      checkIntact(
          Bytes.getInt(bytes.array(), bytes.position() + checkedLength)
              == Checksums.computeCrc32c(bytes.array(), bytes.position(), checkedLength));
      sortKey = Bytes.getLong(bytes.array(), bytes.position());
      return true;
    }

    boolean passWrite(WriteConsumer consumer) {
      byte[] array = requireNonNull(buffer).array();
      int offset = buffer.position();
      return consumer.acceptWrite(
          array,
          offset + HEADER_LENGTH,
          Bytes.getInt(array, offset + LENGTH_OFFSET),
          Bytes.getLong(array, offset + POSITION_OFFSET));
    }

    /** Returns a buffer with at least {@code length} remaining bytes. */
    private ByteBuffer fillBuffer(ByteBuffer bytes, int length) throws IOException {
      if (bytes.remaining() >= length) {
        return bytes;
      }
      int capacity = Math.max(length, bufferLength);
      ByteBuffer target =
          bytes.capacity() == capacity ? bytes.compact() : ByteBuffer.allocate(capacity).put(bytes);
      target.limit((int) Math.min(capacity, target.position() + endPosition - nextPosition));
      while (target.hasRemaining()) {
        int count = file.read(target, nextPosition);
        if (count < 0) {
          throw new EOFException("the temporary file in " + directory + " is truncated");
        }
        nextPosition += count;
      }
      return target.flip();
    }

    private void checkIntact(boolean isIntact) throws IOException {
      if (!isIntact) {
        throw new IOException("the temporary file in " + directory + " is damaged");
      }
    }
  }
}
