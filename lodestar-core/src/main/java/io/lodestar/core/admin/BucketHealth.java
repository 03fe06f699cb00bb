package io.lodestar.core.admin;

/** The condition of a bucket, with the character that stands for it in a {@link TableStatus}. */
public enum BucketHealth {
  HEALTHY('h'),
  /** It is new, and its replicas are electing their first leader. */
  STARTING('s'),
  /** It is fully replicated, and a replica is moving to another node. */
  MOVING('m'),
  /** It has fewer live voters with an index than its table asks for. */
  UNDER_REPLICATED('r'),
  /** Its leader serves lookups, but refuses writes for lack of space. */
  READ_ONLY('w'),
  /** No live node reports leading it, or its leader cannot serve. */
  UNAVAILABLE('u');

  private final char code;

  BucketHealth(char code) {
    this.code = code;
  }

  public char getCode() {
    return code;
  }
}
