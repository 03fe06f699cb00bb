package io.lodestar.core.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * The hashes by which a request batch names its idempotency key.
 *
 * @param unscopedId under which releases up to transport version 2 stored the key
 * @param scopedId the id within its caller's keys, or {@link #DERIVED}. Only a node may choose it.
 */
public record KeyIds(long unscopedId, long scopedId) {
  /** The receiver derives the scoped id from the unscoped one and the connection's caller. */
  public static final long DERIVED = 0;

  /** Names a key of the connection's own caller. */
  public static KeyIds ofOwnKey(String key) {
    return new KeyIds(hashText(key), DERIVED);
  }

  /** Names a key of a caller whose request a node forwards. */
  public static KeyIds ofForwardedKey(String callerName, String key) {
    return new KeyIds(
        hashText(callerName + "\n" + key), computeScopedId(callerName, hashText(key)));
  }

  static long computeScopedId(String callerName, long keyHash) {
    return Hashing.sha256()
        .newHasher()
        .putLong(keyHash)
        .putString(callerName, UTF_8)
        .hash()
        .asLong();
  }

  private static long hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).asLong();
  }
}
