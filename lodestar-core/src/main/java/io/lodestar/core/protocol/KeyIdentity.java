package io.lodestar.core.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a request batch names its idempotency key.
 *
 * @param id a hash of the key's whole text
 * @param isScoped whether {@code id} includes the caller's name. Otherwise the receiver adds that
 *     of the connection's caller, as it always does unless the sender is a node.
 * @param creationMillis the time that the key states, or {@link #UNTIMED}
 */
public record KeyIdentity(long id, boolean isScoped, long creationMillis) {
  /** A key without a time is never evaluated. It can only get a result that 0.3.0 has stored. */
  public static final long UNTIMED = 0;

  /** The refusal of an {@link #UNTIMED} key that has no stored result. */
  public static final String UNTIMED_MESSAGE =
      "the idempotency key must state its creation time, and be the same on every retry: use a UUIDv7,"
          + " or TIME/NAME such as 2027-01-10T08:30:00Z/order-1041. TIME has a UTC offset, or is 13 digits of epoch milliseconds";

  /** How far a key's time may be ahead of the clock of the leader that evaluates it. */
  public static final long MAX_LEAD_MILLIS = 60_000;

  /** Separates the key of several writes from the index of one of them. */
  private static final String ELEMENT_SEPARATOR = "\n";

  private static final String LEGACY_FIRST_ELEMENT_SUFFIX = ELEMENT_SEPARATOR + 0;

  private static final Pattern UUID_V7 =
      Pattern.compile(
          "(\\p{XDigit}{8})-(\\p{XDigit}{4})-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}(\n\\d+)?");

  /** Exactly 13 digits, so that a time in seconds or microseconds is refused, not misread. */
  private static final Pattern EPOCH_MILLIS = Pattern.compile("[1-9]\\d{12}");

  /** Names a key of the connection's own caller. */
  public static KeyIdentity ofOwnKey(String key) {
    return new KeyIdentity(hashText(key), false, parseCreationMillis(key));
  }

  /** Names a key of a caller whose request a node forwards. */
  public static KeyIdentity ofForwardedKey(String callerName, String key) {
    return new KeyIdentity(
        computeScopedId(callerName, hashText(key)), true, parseCreationMillis(key));
  }

  /**
   * Returns the key of the write at {@code index} of a request with one key for all its writes. The
   * first write has {@code key} itself, so that it repeats a single write with that key.
   */
  public static String formatElementKey(String key, int index) {
    return index == 0 ? key : key + ELEMENT_SEPARATOR + index;
  }

  /**
   * Returns the key under which 0.3.0 stored the result of the write at index 0. It is {@link
   * #UNTIMED}, so it finds that result and never applies a write.
   */
  public static String formatLegacyFirstElementKey(String key) {
    return key + LEGACY_FIRST_ELEMENT_SUFFIX;
  }

  /** Returns the time of a UUIDv7 or of {@code TIME/NAME}, and otherwise {@link #UNTIMED}. */
  public static long parseCreationMillis(String key) {
    if (key.endsWith(LEGACY_FIRST_ELEMENT_SUFFIX)) {
      return UNTIMED;
    }
    int slashIndex = key.indexOf('/');
    if (slashIndex < 0) {
      Matcher uuid = UUID_V7.matcher(key);
      return uuid.matches() ? Long.parseLong(uuid.group(1) + uuid.group(2), 16) : UNTIMED;
    }
    String time = key.substring(0, slashIndex);
    if (slashIndex == key.length() - 1 || key.startsWith(ELEMENT_SEPARATOR, slashIndex + 1)) {
      return UNTIMED;
    } else if (EPOCH_MILLIS.matcher(time).matches()) {
      return Long.parseLong(time);
    }
    try {
      return Math.max(UNTIMED, OffsetDateTime.parse(time).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      return UNTIMED;
    }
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
