package io.lodestar.parquet;

import io.lodestar.core.bytes.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32;

/**
 * The verified bytes of a footer of any length, of which it holds one window at a time. A footer of
 * several windows is fetched twice, because Thrift allocates whatever a damaged length asks for.
 *
 * <p>Reads throw {@link UncheckedIOException}, because Thrift hides the type of a checked one.
 */
final class FooterInput extends InputStream {
  /** Holds any footer within {@link FileLayout#MAX_CHUNK_COUNT}. */
  static final int MAX_WINDOW_BYTES = 8 << 20;

  /** The footer's length and the magic bytes. */
  private static final int TRAILER_LENGTH = 2 * Integer.BYTES;

  private final RangeSource source;
  private final String fileName;
  private final int footerLength;

  /** The file position of the checksum that precedes the footer. */
  private final long startPosition;

  private final long endPosition;
  private final IntArrayList windowChecksums = new IntArrayList();
  private byte[] window;
  private int offset;
  private int limit;
  private int nextWindowIndex;

  /** Reads the last {@code expectedLength} bytes of the file. */
  FooterInput(RangeSource source, String fileName, long fileLength, int expectedLength)
      throws IOException {
    this.source = source;
    this.fileName = fileName;
    window = new byte[(int) Math.min(fileLength, expectedLength)];
    source.readFully(fileLength - window.length, window, 0, window.length);
    limit = window.length - TRAILER_LENGTH;
    if (limit < 0 || Bytes.getInt(window, limit + Integer.BYTES) != FileFooter.MAGIC) {
      throw new CorruptFileException(fileName, "its " + fileLength + " bytes do not end in PAR1");
    }
    footerLength = Bytes.getInt(window, limit);
    endPosition = fileLength - TRAILER_LENGTH;
    startPosition = endPosition - footerLength - Integer.BYTES;
    if (footerLength <= 0 || startPosition < 0 || fileLength - startPosition > Integer.MAX_VALUE) {
      throw new CorruptFileException(fileName, "its footer length is " + footerLength);
    }
  }

  /** Returns the number of bytes that follow the last row group. */
  int getTailLength() {
    return Integer.BYTES + footerLength + TRAILER_LENGTH;
  }

  /** Must precede the first read. */
  void verifyChecksum() throws IOException {
    offset = window.length - getTailLength();
    boolean isFetched = offset >= 0;
    if (!isFetched) {
      window = new byte[(int) Math.min(MAX_WINDOW_BYTES, endPosition - startPosition)];
      windowChecksums.add(fetchWindow());
    }
    int expectedChecksum = Bytes.getInt(window, offset);
    CRC32 checksum = new CRC32();
    checksum.update(window, offset + Integer.BYTES, limit - offset - Integer.BYTES);
    while (!isFetched && getNextWindowPosition() < endPosition) {
      windowChecksums.add(fetchWindow());
      checksum.update(window, 0, limit);
    }
    if ((int) checksum.getValue() != expectedChecksum) {
      throw newChecksumFailure();
    }
    if (nextWindowIndex > 1) {
      nextWindowIndex = 0;
      refetchWindow();
    }
    offset += Integer.BYTES;
  }

  @Override
  public int read() {
    return fillWindow() ? window[offset++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int targetOffset, int maxCount) {
    if (maxCount > 0 && !fillWindow()) {
      return -1;
    }
    int count = Math.min(maxCount, limit - offset);
    System.arraycopy(window, offset, target, targetOffset, count);
    offset += count;
    return count;
  }

  /** Returns false at the end of the footer. */
  private boolean fillWindow() {
    if (offset == limit && nextWindowIndex < windowChecksums.size()) {
      try {
        refetchWindow();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return offset < limit;
  }

  private void refetchWindow() throws IOException {
    int expectedChecksum = windowChecksums.getInt(nextWindowIndex);
    if (fetchWindow() != expectedChecksum) {
      throw newChecksumFailure();
    }
  }

  /** Advances to the next window, and returns its checksum. */
  private int fetchWindow() throws IOException {
    long position = getNextWindowPosition();
    nextWindowIndex++;
    offset = 0;
    limit = (int) Math.min(window.length, endPosition - position);
    source.readFully(position, window, 0, limit);
    return FileFooter.computeChecksum(window, 0, limit);
  }

  private long getNextWindowPosition() {
    return startPosition + (long) nextWindowIndex * window.length;
  }

  private CorruptFileException newChecksumFailure() {
    return new CorruptFileException(fileName, "its footer fails the checksum");
  }
}
