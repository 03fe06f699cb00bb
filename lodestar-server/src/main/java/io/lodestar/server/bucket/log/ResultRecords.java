package io.lodestar.server.bucket.log;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.protocol.WriteStatus;

/** Decodes the fields of {@link Entries#RESULT}, which start with a code byte. */
public final class ResultRecords {
  private ResultRecords() {}

  public static WriteStatus decodeStatus(int code) {
    return WriteStatus.fromCode(namesOperation(code) ? code - Entries.OPERATION_FLAG : code);
  }

  /** The flag alone is the code of {@link WriteStatus#EXPIRED}. */
  public static boolean namesOperation(int code) {
    return code > Entries.OPERATION_FLAG;
  }

  /**
   * A failed batch has no offset, so its result stores the number of the failed operation there.
   */
  public static long readOffset(int code, ByteReader input, long baseOffset) {
    if (namesOperation(code)) {
      return input.readVarLong();
    }
    return decodeStatus(code) == WriteStatus.APPLIED ? baseOffset + input.readVarLong() : 0;
  }

  public static String readError(WriteStatus status, ByteReader input) {
    return status == WriteStatus.REJECTED ? input.readString() : "";
  }
}
