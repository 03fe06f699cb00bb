package io.lodestar.core.bytes;

import java.util.zip.CRC32C;

/** Checksums of byte ranges. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }
}
