package io.lodestar.history.metadata;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates and parses the names of a table's objects, relative to the table's directory.
 *
 * <p>A name starts with a <em>stamp</em>: a commit sequence that its writer had seen. The
 * controller refuses objects stamped below its fence, so the collector can tell from a name alone
 * that an unreferenced object will never be committed.
 */
public final class ObjectNames {
  public static final String MARKER_DIRECTORY = "commits";

  /** The result of {@link #parseStamp} for a name that this class did not generate. */
  public static final long NO_STAMP = -1;

  private static final Pattern NAME_SYNTAX =
      Pattern.compile("(?:changelog|bases|metadata|commits)/(\\d{12})(?:[-.][-.\\w]+)?");

  private static final String BORROWED_PREFIX = "../";

  private final long stamp;
  private final RandomGenerator random;
  private final Consumer<String> nameListener;

  /** Starts a sequence of names, which are unique if {@code seed} is random. */
  public ObjectNames(long stamp, long seed) {
    this(stamp, seed, name -> {});
  }

  /** Also passes each generated name to {@code nameListener}. */
  public ObjectNames(long stamp, long seed, Consumer<String> nameListener) {
    this.nameListener = nameListener;
    this.stamp = stamp;
    random = new SplittableRandom(seed);
  }

  public String newChangelogName() {
    return newName("changelog", "parquet");
  }

  public String newBaseName() {
    return newName("bases", "parquet");
  }

  public String newMetadataName(String extension) {
    return newName("metadata", extension);
  }

  /** Returns the name of a commit marker, whose stamp is its {@code sequence}. */
  public static String getMarkerName(long sequence) {
    return String.format(Locale.ROOT, "%s/%012d", MARKER_DIRECTORY, sequence);
  }

  /** Returns the name of the result of the task whose input has the digest {@code hexDigest}. */
  public static String getResultName(long stamp, String hexDigest) {
    return String.format(Locale.ROOT, "metadata/%012d-%s.result", stamp, hexDigest);
  }

  /** Returns the name under which another table borrows the file {@code name} of {@code owner}. */
  public static String getBorrowedName(UUID owner, String name) {
    return isBorrowed(name) ? name : BORROWED_PREFIX + owner + "/" + name;
  }

  /** Returns whether {@code name} is in another table's directory, as during a restore. */
  public static boolean isBorrowed(String name) {
    return name.startsWith(BORROWED_PREFIX);
  }

  /** Returns the table whose directory holds {@code borrowedName}. */
  public static UUID parseOwner(String borrowedName) {
    int start = BORROWED_PREFIX.length();
    return UUID.fromString(borrowedName.substring(start, borrowedName.indexOf('/', start)));
  }

  public static boolean isChangelogFile(String name) {
    return name.startsWith("changelog/");
  }

  public static long parseStamp(String name) {
    Matcher matcher = NAME_SYNTAX.matcher(name);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : NO_STAMP;
  }

  private String newName(String directory, String extension) {
    String name =
        String.format(
            Locale.ROOT, "%s/%012d-%016x.%s", directory, stamp, random.nextLong(), extension);
    nameListener.accept(name);
    return name;
  }
}
