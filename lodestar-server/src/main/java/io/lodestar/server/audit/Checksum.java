package io.lodestar.server.audit;

import java.util.Arrays;

/**
 * A {@link Digest} without its cells: the number of rows and the sum of their hashes. That of a
 * range of changes is what they add to the checksum of the rows before them.
 */
record Checksum(long rowCount, long hashSum) {
  static Checksum of(Digest digest) {
    return new Checksum(digest.rowCount(), Arrays.stream(digest.cellSums()).sum());
  }

  Checksum add(Checksum other) {
    return new Checksum(rowCount + other.rowCount, hashSum + other.hashSum);
  }
}
