package io.lodestar.history.iceberg;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.Arrays;

/** Gives manifests and manifest lists a checksum, which Avro's deflate codec lacks. */
final class AvroChecksums {
  private static final int MAGIC_LENGTH = 4;

  /** A block of the header's map with one entry, up to its value. The varints are 1, 14 and 8. */
  private static final String ENTRY_PREFIX = "\002\034lodestar.crc32\020";

  private AvroChecksums() {}

  /** Returns {@code file} with a first metadata entry that has the CRC-32 of all that follows. */
  static byte[] insertChecksum(byte[] file) {
    byte[] rest = Arrays.copyOfRange(file, MAGIC_LENGTH, file.length);
    return Bytes.concat(
        Arrays.copyOf(file, MAGIC_LENGTH), formatEntry(rest).getBytes(US_ASCII), rest);
  }

  /** Accepts the files of earlier releases, which have no checksum. */
  static void verifyChecksum(byte[] file) throws IOException {
    int restOffset = MAGIC_LENGTH + ENTRY_PREFIX.length() + 2 * Integer.BYTES;
    if (file.length >= restOffset) {
      String entry = new String(file, MAGIC_LENGTH, restOffset - MAGIC_LENGTH, US_ASCII);
      if (entry.startsWith(ENTRY_PREFIX)
          && !entry.equals(formatEntry(Arrays.copyOfRange(file, restOffset, file.length)))) {
        throw new IOException("it fails its checksum");
      }
    }
  }

  /** The hash prints as its little-endian bytes in hexadecimal. */
  private static String formatEntry(byte[] rest) {
    return ENTRY_PREFIX + Hashing.crc32().hashBytes(rest);
  }
}
