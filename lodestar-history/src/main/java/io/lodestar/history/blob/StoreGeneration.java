package io.lodestar.history.blob;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty object that tells a cluster's blob store from an outdated copy. The controller writes a
 * new one before each commit, and only to a store that has the previous one. A store with a higher
 * {@code number} therefore had this generation too.
 *
 * @param token a random number, since leaders with different stores can write the same {@code
 *     number}
 */
public record StoreGeneration(long number, long token) {
  private static final Pattern NAME_SYNTAX = Pattern.compile(".*/(\\d{12})-([0-9a-f]{16})");

  static Optional<StoreGeneration> parseName(String objectName) {
    Matcher parts = NAME_SYNTAX.matcher(objectName);
    return parts.matches()
        ? Optional.of(
            new StoreGeneration(
                Long.parseLong(parts.group(1)), Long.parseUnsignedLong(parts.group(2), 16)))
        : Optional.empty();
  }

  String formatName(String directory) {
    return String.format(Locale.ROOT, "%s/%012d-%016x", directory, number, token);
  }
}
