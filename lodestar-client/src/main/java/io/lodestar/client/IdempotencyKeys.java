package io.lodestar.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Instant;
import java.util.UUID;

/**
 * Creates the keys of {@link Table#writeAsync(Write, String)}. A key states its creation time.
 * Create it once, and pass the same text on every retry: a key with another time is another key.
 */
public final class IdempotencyKeys {
  private static final long UUID_VERSION_7 = 0x7000;

  private IdempotencyKeys() {}

  /** Returns a new UUIDv7, with the current time. */
  public static String generateKey() {
    UUID random = UUID.randomUUID();
    long highBits =
        System.currentTimeMillis() << 16
            | UUID_VERSION_7
            | (random.getMostSignificantBits() & 0xFFF);
    return new UUID(highBits, random.getLeastSignificantBits()).toString();
  }

  /**
   * Returns {@code TIME/NAME}, for a write that the application already identifies.
   *
   * @param creationTime such as that of an order, which the application stores with it
   * @param name such as the id of that order
   */
  public static String formatKey(Instant creationTime, String name) {
    checkArgument(!name.isEmpty(), "the name of an idempotency key is empty");
    return creationTime + "/" + name;
  }
}
