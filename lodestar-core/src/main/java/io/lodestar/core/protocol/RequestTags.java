package io.lodestar.core.protocol;

/**
 * The tags of writes and lookups, which their responses echo. The server interprets only the bit
 * that asks for a trace, so that other requests need no further field.
 */
public final class RequestTags {
  private static final long TRACED_BIT = 1L << 62;

  private RequestTags() {}

  public static long markTraced(long tag, boolean isTraced) {
    return isTraced ? tag | TRACED_BIT : tag;
  }

  public static boolean isTraced(long tag) {
    return (tag & TRACED_BIT) != 0;
  }

  static long removeMark(long tag) {
    return tag & ~TRACED_BIT;
  }
}
